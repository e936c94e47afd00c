# Bug 2643: `key new` and `init` left files that blocked their retry

**Found by** the tester of the clients, as a lead.

**How it showed.** After a failure on a full disk, both failed again with room: "file exists", and "holds a log already".

**Cause.** Keys and logs are never overwritten, and a failed run left its own.

**Fix.** `WriteKey` removes a file that it could not fill. A failed `init` removes the keys and directories that it made, and nothing that was there before.
On a full disk `amend propose`, `receipt` and `backup` were tried too, and block no retry. `join` writes in a draft directory.

**Cost.** None. An `init` that is killed still leaves its directory to be deleted.

**Test.** `TestAKeyThatCouldNotBeWrittenLeavesNoFile` and `TestAFailedInitLeavesOnlyWhatWasThereBefore` failed before. So did the commands on a small tmpfs.
