# Bug 2524: nothing could cover a shortfall while a repair was due

**Found by** the developer who fixed [bug 2520](bug-2520-a-thief-followed-a-top-up.md). On an hourly chain under a guest of contract 0, `pay escrow` was `unsafe_key` and a deposit was `escrow_short`. Nothing could be paid until the council cancelled its repair. No release had this.

**Cause.** Such a chain takes no top-up, so only a deposit covers a shortfall. The fix of [bug 2214](bug-2214-traffic-blocked-a-repair.md) refused deposits with all other messages.

**Fix.** On such a chain the shut gate admits deposits while the escrow is short.

**Cost.** Those reach the broken guest.

**Test.** `TestADepositCoversAShortfallWhereNoPaymentCan`. On real processes the deposit is now saved, and the repair takes effect.
