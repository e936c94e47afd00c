# Bug 2380: just after a restore, a lost cursor was called malformed

**Found by** the outside check.

**How it showed.** For about 0.4 s after `kestrel recover`, a bare cursor of a lost block got `invalid_argument` with no `Undone`. A program that follows the documents stops for good on that.

**Cause.** Only the first new block showed the restore, and replicas answer before it is made.

**Fix.** While the log's term is of another run than the newest block's, a bare cursor above that block gets `unavailable`. It costs one retry.

**Test.** `TestALostHeightIsNotCalledMalformedBeforeTheRestoredLedgersFirstBlock`.
