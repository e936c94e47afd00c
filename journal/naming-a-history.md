# Cursors, receipts and a watcher's log name their history

[Testing this](breaking-vouching-and-histories.md) showed that a higher era does not settle which receipt is the later.
This replaces the rules of [cursors.md](cursors.md), and the watcher's `unbroken` in [ends-of-pruned-epochs.md](ends-of-pruned-epochs.md).

**The problem.** A restore undoes blocks, and others take their heights. Three parts of the system each had their own test for that, and each took a height or an era for a history.
On real processes of `fb3032d8`, with old disk images put back and no flag:

| bug | what happened |
|---|---|
| 2020, 2682 | A feed skipped a deposit of $7,000, and exited 0. A cursor's leading zeros let a lost block pass once in 61 times. |
| 3002 | The receipt of a lost $7,000 passed `verify` against a new receipt, since only a flag raises the era. |
| 2257 | After a power cut that lost nothing, a watcher that had been away cut its own log, and its verdicts were gone for good. |
| 2683 | After such a power cut, `--after 050` was told that the ledger had been restored. |
| 2203, 2239 | The estimate of how high a lost history had grown was missing or too high, so good heights were called undone. |

## What must be kept

Our first idea was that a history changes only where a leader's term begins, so that the first block of each term would decide ancestry. That is false for images with memory: the same leader goes on in the same term.
What does hold is that **only one history grows at a time.** So a lost block was made while the surviving history stood still. A block is ours just if its height and its time lie in one of our runs.

| design | for | against |
|---|---|---|
| A few bytes of each block's hash, for good | It is exact whatever the clocks do. | 8 bytes a block are 126 MB a year at 2 s a block, to be fetched by each wiped replica. A receipt cannot carry them, so `verify` would need a second mechanism. |
| A Merkle accumulator over the blocks | A receipt can carry its root. | Each old block needs its own proof, so a new receipt about anything would no longer do. The proofs need the table above. |
| The hash of each term's first block, in every cursor | It needs no clock. | It misses images with memory. A fifth number breaks the clients of `fb3032d8`, which parse four, and its stored `resume` would still need its own rule. Every election adds a row. |
| The block's hash in the cursor | It is exact while the block is kept. | The same fifth number, and the index has no hashes, so a page would read up to 100 whole blocks. It says nothing after pruning. |
| Check the time and era against the kept block, and keep nothing | It is the least code. | It says nothing after pruning or with no network, so 2257 and 3002 stay. |
| **The first and last height and time of each run, for good** | Built. It takes 48 bytes for each outage. A `resume` already has the time, and so does an earlier release's receipt of a move. | After pruning it rests on the clocks. |

Only the last was built. The others were argued.

A run ends where the boot gate has marked an outage, where a block is over 10 s late, or where the clock goes back. The second rule is the only trace of images with memory, and is far above an election.
`api.Lineage.Has` is the one function. The feed and `History` call it, the watcher asks `History`, and `verify` calls it on the runs that a new receipt carries. The TypeScript verifier is its twin, and both read one file of cases.

- **Replicas agree on the runs,** since those are a function of the blocks. So they can stand in the signed statement, and the receipt's file keeps its form. We weighed a separate signature from each replica, which would need no agreement, but earlier verifiers refuse unknown fields.
  The cost is that old and new replicas sign different texts, so during the upgrade a receipt needs three of one release.
- **A file is never trusted.** It may be of a lost history, or ahead of a backup's blocks. It counts only up to the last kept block that it has.
- **The watcher's files keep their formats.** `ends.v1.since` now has the cursor of the newest record, and not that of the session's start. Both mean that the records up to its height are of its history.
- **A receipt also names the start of its run.** So it is refused even if the clocks went back, unless that was with memory too.
- **Two histories that differ do not say which is lost.** Our first build called the receipt lost, and an existing test that passes the two the other way round caught that. A higher era now settles it. Otherwise, if the receipt's last run began later, the answer is "cannot tell".

## A bare height

Two worlds have the same disks and need opposite answers, as [the older entry](cursors.md#a-power-cut-comes-first) shows. So a height is taken only up to the first outage.
Beyond that the answer is a third one, `Unplaced`, which names the cursor of that height and the last block that is beyond doubt. It is not `Undone`, since programs take money back on that.

We could have gone on accepting heights that no lost history had the time to reach. That estimate bred 2203, 2239 and 2461, and a wrong one skips money in silence, so it is deleted. The cost is real:
a typed height is refused for good after one power cut, and an order file of `3fddd8af` counts from the first outage, if that came before it. Such a try may then be called too old, and the error says that its age cannot be told.

An event's `cursor` is now the long one too. Had it stayed bare, a program that passes it back would stop after a power cut. A program that knows events by that text must compare the first two numbers across the upgrade.

## What is still a bound

`back_to` cannot be exact, since nothing of the lost history is left. The obvious answer is our last block that is older than the cursor. That is too late if the ledger was put back to block 20, ran, and was then put back to a newer image of block 50.
So it subtracts what any history can have made during our outages. That only makes a client read more again, and never decides whether a cursor is good. It is a little earlier than before in the simplest case, which a zero in the cursor used to mark: 100 lost blocks go back by 108.

## What no record shows

- Clocks that go back with the disks, once the block is pruned. While it is kept, a lost cursor passes only if both histories made that height in the same millisecond.
- Images with memory that cost under 10 s, for a bare height, a receipt or a pruned block.
- A bare height of a history that the ledger left by going *forward*, to an image from before its first outage. Nothing on those disks shows that history.
- Blocks that an earlier release pruned, on a chain that had had an outage. The answer is "cannot tell". `runs.v1` has no run's end, so it is not read.

## What it gained

`TestALineageHasJustTheBlocksOfItsHistory` tries every block of 2,000 random families of five histories against each, with no block kept, and with restores of all three kinds. It allows no "cannot tell".
The scripts of 2020, 2257, 2682 and 3002 pass on real processes. That of 2683 expects a bare height to be taken after a power cut. Its padded and its plain height now get the same refusal, and the cursor in that works.
