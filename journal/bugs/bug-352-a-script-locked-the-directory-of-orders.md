# Bug 352: a command waited for its own script's lock

**How it showed.** On real processes, `flock jobs kestrel pay ... --orders-dir jobs` waited for its whole timeout, and failed.

**The cause.** [Bug 301's fix](bug-301-one-retry-held-every-order.md) took the same kind of lock on that directory.

**The fix.** Commands use a lock on one byte of the directory, which `flock` does not meet. Such a lock can only be shared, so a command that sees another's lets go, and tries again a few milliseconds later.

**The test.** `TestACommandPaysWhileItsCallerLocksTheDirectoryOfOrders` failed before the fix. Bug 301's test is unchanged.

**What it cost.** Nothing that was measured.
