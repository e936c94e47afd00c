# Bug 302: a keeper that was told to stop swallowed the next payment

**How it showed.** On real processes. A [keeper](bug-105-timeout-fails-a-command-that-is-exiting.md) got SIGTERM, which a service manager sends to all that a job leaves behind.
It put the order back, though `timeout` then ended well. The next equal command reported the old payment, and made none.

**The cause.** The signal ended the keeper's wait. It took the last state that it had seen, "running", for a failure.

**The fix.** A keeper that has begun heeds neither SIGTERM nor SIGINT, and looks once more when its patience ends.

**The test.** `TestAKeeperThatIsToldToStopSwallowsNoPayment`, which paid $10 of $20 before the fix.

**What it cost.** Whoever stops a keeper waits until `timeout` or the command has ended, and for at most 20 s.

**The attack on the fix.** It was read, and its test was run again. Nothing was found.
