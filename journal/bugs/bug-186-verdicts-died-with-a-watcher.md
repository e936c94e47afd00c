# Bug 186: verdicts that the disk had not taken died with a watcher

**How it showed.** While attacking the fix of [bug 16](bug-16-a-watcher-lost-verdicts.md). A watcher was killed with two epochs unwritten, and said `not_found` for the older for ever, though it had given those verdicts.

**The cause.** A start begins from the recorded state, and nothing older could be worked out again.

**The fix** (`provider/audit.go` and `checkpoint.go`). A watcher keeps the last state that it has checked, and writes a newer one only once the verdicts up to there are safe. Its next start executes the epochs since, from the replicas' old blocks, beside its other work.
Until [it is done](bug-205-ready-on-a-state-that-was-not-checked.md) it says `unavailable`, which is not final. So it also gains the verdicts of epochs during which it was down.

**The test.** `TestAWatcherWorksOutAgainTheVerdictsThatItLostOrMissed`, on real processes.

**What it cost.** One compressed copy of the state on the disk, written and synced once in each epoch, which no answer waits for. After an absence, one core until the missed epochs are executed.

**What it cannot do.** A disk that never took a state, or lost it, is an empty disk, from which it [begins at the genesis](bug-26-a-false-state-without-an-alarm.md). Epochs that the replicas have pruned are gone. For those a watcher says that it has no verdict, which is true.

**The attack on the fix.** On real processes a watcher was killed, missed an epoch, and was started with its file cut short, emptied, changed in one byte, taken from another chain, replaced by an older one, a directory or a pipe, or beside half a draft.
It raised no false alarm and gave the true balance each time. With the older file or the draft it checked what it had missed, and with a bad file it took the ledger's word, and logged that. A power cut was only read: the file is synced and then renamed.
With all 8,388,608 balances random, in a test, the file had 37 MB, and took 2.0 s to write, 0.04 s to read and 0.4 s to put together.
The decoder of the file now has `FuzzACheckpoint`.
