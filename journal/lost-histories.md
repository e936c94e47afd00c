# A history that a restore has lost stays lost

**The problem.** A model's tests of `727021fe`, on real processes, put old images back with no flag. The witnesses noticed, but that reached only a block. The gate, the archive and the backup went by the era, which only a flag or a consent raised.
Two cold starts from one image elect their leaders in the same term (5 of 7 first tries), so a position named two entries. Bugs [5010](bugs/bug-5010-a-returned-disk-stopped-the-ledger.md), [5011](bugs/bug-5011-a-kept-backup-revived-a-payment.md) and [5012](bugs/bug-5012-a-backup-took-lost-blocks.md) followed.

## Telling two histories apart

Only the last row was built. The others were argued.

| design | against |
|---|---|
| An era after every cold start | Each power cut would outdate all receipts. |
| The time or the boots mixed into a run's term | An era has 14 bits for runs, so a few outages would run over into the next era. It is also only likely to differ. |
| The Rejoin's nonce alone | It covers only the warm exit of a disk that is ahead. A disk that is behind, and a cold start, have no Rejoin to compare. |
| A running hash in the log | It is a new format, which a backup and the last release lack. |
| **The blocks' own hashes** | Each exit takes one more round trip. Blocks name their parents, so one equal block shows all before it to be equal, and nothing new is stored. |

A report carries two marks: the last block applied, and the last in the log. The replica that has the goal says how they stand. It looks in its log, then in its archive, and then in its record of runs.
We first meant to use the log alone. That fails in the commonest case: a day's lost blocks put the new history far below the lost disk's log, and four sound replicas would copy its state as if they only lagged.

The nonce still counts by itself. A replica that has applied as far as its own new Rejoin is of another history, whatever the leader's release.

## Who wins at a cold start

The best log may be the lost one, and the sound replicas used to exit then.

| rule | result |
|---|---|
| The best log wins | The model fails (`WITHOUT_COUNTING`). |
| It wins unless a majority contradicts it | The model fails (`WITHOUT_STAYING_SHUT`). A replica that has applied nothing of either history contradicts neither. |
| Each replica decides for itself, and the others wait for that | Not built: one cut link would then keep all five gates shut. |
| The newest block by the clock wins | Not built: it would give up confirmed blocks on a clock's word. |
| **A history is given up only to a later era or to a majority. If those disagree, or neither speaks, the gates stay shut and say why** | Built. |

A later era used to win outright. But images from before an era can be put back unnoticed, and one disk of that era would then have replaced four sound ones. The search draws that case.

We weighed making the disk's replica exit. A cold start needs every report, so that would have kept the other four shut. It is replaced instead, as a disk of an earlier era always was.

## The era

The leader begins it, by standing again in the new era's first term. That is an ordinary election, so a wrong witness loses nothing.
It must first commit a block that it built after it heard the conflict, since a deposed leader takes its successor's heads for conflicts.

We first meant to begin an era after every block that says "restored". That is wrong both ways. A first list after a power cut says so, and has lost nothing. And images from within a firm wait lead to no such block.
So the conflict decides. It is also what survives a crash between the block and the election, because no witness is given that block.

## The archive and the backup

A state that is not known to extend the replica's own is taken as one from another era always was: the index is built again from the new head down. Where no hash leads, the record of runs decides, for a stored block and for a peer's.
That also gives back what the anchor used to cost: a lost backup's blocks from before the restore are served.

The finding suggested a mark on a disk that is known to be lost. That leaves the time until the replica has heard from its peers, which may be for ever. So the mark is written at every start, and deleted when the gate opens.

## What was checked

- `proofs/histories.pml` holds in 3.4 million states with three places, and in 2.8 million with five. Each of five rules is needed, and the gate of `727021fe` fails. It is a file of its own, since `gate.pml` keeps a log in a byte of terms.
  Our first version played the lost history in full, and did not end in 100 s. It is now drawn when the disk comes back.
- `TestSearchOfRestores` is a search of its own, since the drills' checker judges one history.

## What it cost

- One more round trip at each gate, and 131 more bytes in a report.
- One sync of the archive at the first block after an outage.
- One election after a conflict, and the firm wait begins a block or two later. A reseeded witness, or one that returns with an old conflict, begins an era too. Such an era at first outdated every receipt, which was [bug 5470](bugs/bug-5470-a-kept-blocks-receipt-was-refused.md).
- A replica whose gate is shut cannot be backed up. `cp -a` still saves its disk.
- Blocks below a gap that the record does not reach are no longer served. That is so only if a release before `727021fe` pruned them, on a chain that had had an outage.
- A replica that copies its state from a peer of `727021fe` builds its index again, since that peer cannot say whether the state extends its own.

## What no disk shows

- Replicas of `727021fe` have no marks, and one that holds a lost disk opens its own gate. [Bug 5430](bugs/bug-5430-a-mixed-cluster-took-lost-entries.md) has what the others can still do.
- If nothing noticed the restore, and no replica has yet stored a block of the new history in its archive, a returned disk with a later term is simply the best log at a cold start. The sync above leaves only the moment between that block's commit and its application.
- A lost disk on which no replica has started is that of a sound replica which has been stopped, so a backup takes it ([bug 5220](bugs/bug-5220-a-backup-of-a-lost-disk-that-was-never-started.md)).
