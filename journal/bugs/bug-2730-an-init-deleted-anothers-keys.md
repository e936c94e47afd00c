# Bug 2730: an `init` deleted another's keys

**Found by** the tester of the clients' fixes. The fix of [bug 2643](bug-2643-a-full-disk-blocked-a-retry.md) made it.

**How it showed.** Two `init`s raced on one directory. The keys of the one that exited 0 were gone in 3 of 20 wins.

**Cause.** A failed `init` deleted whatever had been absent when it began, whoever had written it.

**Fix.** `setup.Write` locks the directory before it looks at it, and a second is refused. Deleting only its own files would still let two mix their clusters.

**Cost.** None. A file system that cannot lock a directory is written without the lock, so that `init` still works there. [Bug 2821](bug-2821-two-inits-without-a-lock.md) keeps a second out there too.

**Test.** `TestAnInitLeavesAloneADirectoryThatAnotherIsWriting` failed before. In the tester's script all 80 races now have a winner, and none loses a key.
