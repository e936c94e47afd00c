# Bug 1844: one call held up every call of a bounded guest, for nothing

**Seen.** On the constants that `kestrel init --guest` chooses, someone offers a call of nearly a whole epoch's steps, with a tip. The pool saves steps for the highest bid, so every lower one waits behind it.
Once the epoch has any other message, that call can never fit. So it never pays, and the others expire.

**Cause.** [The bound](bug-1482-a-guest-that-outlasts-the-clocks.md) shortened the history 512 times, and left `block_steps` at eight times all of it.

**Fix.** It now keeps the reference's share, a 64th. The largest call fits within six blocks, and pays its tip. A founder who sets `block_steps` near the whole history brings the flaw back, and nothing refuses that.

**Test.** `TestTheLargestCallCannotHoldUpABoundedGuestForNothing` runs the pool over a real ledger.
