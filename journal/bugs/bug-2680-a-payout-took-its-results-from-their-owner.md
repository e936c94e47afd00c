# Bug 2680: a payout took its results from their owner

**Found by** the tester of the fixes to cursors, with `cases.py owner`. The fix of bug 2542 made it.

**How it showed.** After one payout as root, the owner's next failed with "permission denied".

**Cause.** The file that replaced the results had their mode, but its writer's owner and group.

**Fix.** It gets those too. A user who may not give them writes in place, once the draft has shown that the disk has room. A crash can tear that write.

**Test.** `TestNewResultsKeepTheOwnerOfTheEarlierOnes`, which needs root, and the script failed before, and pass.
