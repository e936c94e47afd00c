# 5039: `gatherAlarms` gave out a watcher's password

**Found by** a model's test of the clients.

**How it showed.** An alarm's `source` was the watcher's address as it was given, with the name and password for its gateway.

**Cause.** It did not use `withoutPassword`, as the rest of the client does.

**Fix.** It does now.

**Test.** "an alarm does not show its watcher's password", in `sdk/test/unanswered.test.js`.

**Cost.** None.
