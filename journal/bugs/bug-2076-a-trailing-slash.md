# Bug 2076: `join --out /a/path/` failed, and blocked its retry

**Found by** the tester of faults, with `join-trailing-slash.sh`.

**Seen.** The command ended with "file exists", and left an empty directory that its retry called taken.

**Cause.** With a trailing slash, the path's parent was the directory itself.

**Fix.** The path is cleaned first. It costs nothing.

**Test.** `TestJoinWritesNoKeyAndNoDeadAddresses`.
