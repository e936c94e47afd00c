# Bug 2802: a stopping replica answered `canceled`

**Found by** the tester who checked the record. It breaks P20, which allows a query to fail only with `unavailable`.

**How it showed.** Followers were restarted with SIGTERM under queries by plain HTTP. In two runs of three, a caller that had cancelled nothing got `canceled`. The Go client asked elsewhere, and showed no error.

**Cause.** A call's context ends with the daemon's. A handler that is waiting returns that error, and the library gives it the code `canceled`.

**Fix.** The options that every daemon's handlers share turn it into `unavailable`, for streams too. An error that has a code keeps it.

**Cost.** One more wrapper around each call. It was not timed.

**Test.** `TestACallThatAStopCutsShortIsUnavailable` failed before.
