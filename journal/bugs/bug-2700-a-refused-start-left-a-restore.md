# Bug 2700: a refused start left word of a restore

**Found by** the tester of the ledger's fixes. The fix of [bug 2564](bug-2564-a-restart-forgot-a-restore.md) made it.

**How it showed.** Starts with `--restored` were refused, since the replicas already ran. The next power cut began an era, and `verify --roster` refused a true receipt.

**Cause.** The file `restored` was written before any lock was taken, and the running replica did not know to delete it.

**Fix.** It is written under the archive's lock. That is taken for a moment, since a start can be cut short before it opens the archive.

**Test.** `TestARestoredStartThatIsRefusedBesideARunningReplicaBeginsNoEra` failed before.
