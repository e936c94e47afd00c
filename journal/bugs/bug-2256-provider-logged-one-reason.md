# Bug 2256: a provider did not log why it would not buy

**Found by** the tester of the validator, the watcher and the provider, with `log-names-no-constants.py`.

**How it showed.** After a restart it logged that it was checking missed epochs, and never named the constants that it had not approved.

**The cause.** It logged only the first reason after catching up.

**The fix.** It logs again whenever the kind of reason changes.

**The cost.** A few more lines of log.

**The test.** `TestAProviderLogsEachNewReasonNotToBuyOnce` failed before. The script now exits 0.
