# Bug 186: verdicts that the disk had not taken died with a watcher

**How it showed.** While attacking the fix of [bug 16](bug-16-a-watcher-lost-verdicts.md). A watcher was killed with two epochs unwritten, and said `not_found` for the older for ever, though it had given those verdicts.

**The cause.** A start begins from the recorded state, and nothing older could be worked out again.

**The fix** (`provider/audit.go` and `checkpoint.go`). A watcher keeps the last state that it has checked, and writes a newer one only once the verdicts up to there are safe. Its next start executes the epochs since, from the replicas' old blocks, beside its other work.
Until [it is done](bug-205-ready-on-a-state-that-was-not-checked.md) it says `unavailable`, which is not final. So it also gains the verdicts of epochs during which it was down.

**The test.** `TestAWatcherWorksOutAgainTheVerdictsThatItLostOrMissed`, on real processes.

**What it cost.** One compressed copy of the state on the disk, written and synced once in each epoch, which no answer waits for. After an absence, one core until the missed epochs are executed.

**What it cannot do.** A disk that never took a state, or lost it, is an empty disk. Epochs that the replicas have pruned are gone too. For those a watcher says that it has no verdict, which is true.
