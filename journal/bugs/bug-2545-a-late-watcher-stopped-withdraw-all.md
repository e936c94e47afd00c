# Bug 2545: one late watcher stopped `withdraw all`

**Found by** the tester of the clients, with `late-watcher-stops-withdraw-all.sh`.

**How it showed.** It said that no watcher had executed the newest block, though the second had.

**Cause.** The first answer was taken, however old.

**Fix.** The watchers are asked in turn until one has the height.

**Test.** `TestALateWatcherDoesNotHideASoundOnesBalance` and the script failed before, and pass.
