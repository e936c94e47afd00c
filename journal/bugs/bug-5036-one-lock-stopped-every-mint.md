# 5036: one mistyped lock stopped all the example issuer's mints

**Found by** a model's test as a new user.

**How it showed.** Nothing was minted, and the log did not say which lock was at fault.

**Cause.** The whole of `locks.json` was decoded at once.

**Fix.** Each lock is decoded by itself, and one that cannot be read is logged by its name. A round also ends at `ErrRestored`, so that it sends nothing more from books that may be undone.

**Test.** `TestALockThatCannotBeReadHoldsUpNoOther`. The end of a round at a restore has no test of its own.

**Cost.** None.
