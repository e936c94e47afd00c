# Bug 2444: `busy` hid a shortfall

**Found by** the developer who fixed [bug 2214](bug-2214-traffic-blocked-a-repair.md). While a repair waited, the command sent each order again until it timed out, and gave no cause. No release had this.

**Cause.** The leader turned messages away as `busy`, which clients take for a crowd that will soon pass.

**Fix.** It answers `escrow_short`, whose text says what must happen first. The clients hand that on at once, as they do `no_funds`. Once the shortfall is covered it says `busy`, since the close is then near.

**Cost.** It is a new reason, which an older Go client reports as unknown, by its name. A program must itself send the order again.

**Test.** `TestNoMessageReachesAGuestWhoseRepairIsShutOut`.
