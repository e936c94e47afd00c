# Bug 185: a watcher that was behind gave verdicts that a restore had undone

**How it showed.** It was found by reading the fix of [bug 8](bug-08-blind-after-a-restore.md), and a test then showed it: a message that was an overdraft on the restored ledger was called accepted.

**The cause.** A watcher doubted its blocks only after a silence. One that is far behind hears none, since it goes on executing the blocks that wait in its socket.

**The fix** (`stillStands` in `provider/restore.go`). Each call already learns the ledger's newest block. The watcher now answers only if its own last block is that one, or leads to it within 25 ms, or is still the ledger's when it asks for the block at that height.

**The test.** `TestAWatcherThatIsBehindGivesNoVerdictThatARestoreHasUndone`, with the ledger's own rules behind a stand-in for a replica. It was not run on real processes.

**What it cost.** While a watcher is behind, a call waits 25 ms more, and the watcher fetches one old block at a time. Calls that began together share that.

**The attack on the fix.** Only read, and nothing was found. Both forms of `tools/repro/restore-with-watchers-running.sh` pass, but neither has a watcher that is still executing undone blocks.
Later, on real processes and once, a watcher was paused while the ledger accepted a withdrawal, and until a restore had put an overdraft in its place. The undone blocks waited in its socket, and 30 calls at its port.
Of 90 calls after it woke, 38 failed and 52 got the new verdict. None got the undone one. There was no control without the fix.
