# Bug 2205: a running watcher missed a restore

**Found by** a replay of row M3b, whose set-up failed three times of three. The fix of bug 2191 made it, and no release had it.

**How it showed.** After a restore, the watcher stayed unready at a lost height.

**Cause.** It looks for a ledger that is lower than its client has seen. The client now goes back by itself, so any call that met the restore first hid it.

**Fix.** The watcher also takes its client's going back for a restore. That costs nothing.

**Test.** `TestASessionEndsThoughItsClientMetTheRestoreFirst` fails without the fix.
