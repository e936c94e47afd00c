# Bug 8: after a restore, those who kept running were blind

**How it showed.** Every disk was lost, and the ledger was restored as the runbook says. The validator said "waiting for the ledger", and a liar took half the escrow. The watcher and the provider said that they had heard no block.
A watcher that was paused until the new ledger had passed the old height went on, and gave the lost epoch's verdict for a message of the new one.

**The cause.** A seat ignored any head below the highest that it had heard, in height, epoch or term. The client refuses lower answers in the same way. And all work was filed under its epoch's number, as if that named one history.

**The fix, for a seat** (`seat/restore.go`). A head that has been known for a few block times is *settled*: every replica that serves has it. Each connection remembers what was settled before it was dialled.
A replica that shows three new blocks below that has been set back. Stored heads cannot pass, since they are older than the call, and a replica that hangs shows no new block.
One replica is enough, because a seat is promised only one sound path. It takes a majority while another connection shows the old ledger going on. The seat then hangs up on every other connection, so that old heads cannot raise it again.

**For a validator.** A restored ledger that is already higher causes no retraction, so the loop no longer relies on one. It holds each state and run to the inputs that the newest head names.
It raises the alarm only if the ledger has confirmed another end *of the same inputs*, so a restore raises none. A download that stands still is begun again with the newest inbox.

**For a watcher or a provider** (`provider/restore.go`). When no block comes it asks for the height, and starts again if that is below one that it had seen before asking. The clients behind its feeds and pages then forget their heights.
A file of verdicts is sealed with its epoch's end state, which the watcher looks up in the ledger, once for each epoch and session. After a silence it answers only once the ledger has vouched for its last block.

**The tests.** `tools/repro/restore-with-validator-running.sh`, and `restore-with-watchers-running.sh` with and without `past`, each of which failed before its fix.
`TestAValidatorThatKeepsRunningFollowsARestoredLedger`, `TestOnlyARestoreSetsTheNewsBack`, `TestADownloadOfAnUndoneInboxIsGivenUp` and `TestTheVerdictsOfAnUndoneEpochAreNotGiven`.

**What it cost.** A restore costs a validator three or four ticks and one rebuild. Verdict files have version 2. The first verdict of each old epoch needs one call to the ledger.
A watcher that has had no block for five block times, while the ledger has gone on, says `unavailable` until it has the next.

**What we did not take.** The trial asked for a majority of lower heads on new connections. Whoever held three paths could then have kept the validator blind, and a ledger that had passed the old height in a lower term was never noticed.
A number for each restore, in the ledger, would be simpler. But three replicas that are started on backups cannot tell that they were restored.

**What is left.** Someone who held every path before the disks were lost, and holds three afterwards, can play out the blocks that he withheld. Each delays the seat by up to three blocks.

**The attack on the fix.** It held, on real processes. A proxy held all five paths of a validator and a watcher. It played their streams at a half and a third of their speed, 5 s late, with slow handshakes, and not at all.
Then each replica was paused in turn, two were wiped while the paths to the others were held, and all five were killed. Neither daemon took any of that for a restore, each of 15 epochs was executed once, and the true claim won.
A true restore was followed, and its game won, while four paths played out the old ledger at half speed. So was one while four paths were held silent.

By reading, no honest replica can show three new blocks below a settled head: a follower serves for less than the time that it takes to settle, and a new leader only once it has applied every older entry.
Someone who kept a watcher far behind could go on playing it undone blocks, and it gave their verdicts. That is [bug 185](bug-185-a-watcher-behind-a-restore.md), now fixed.
