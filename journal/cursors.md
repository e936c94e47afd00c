# A cursor names its history

[A later entry](naming-a-history.md) replaces these rules: the zeros and the reach are gone.

**The problem.** A restore undoes blocks, and others take their heights. A cursor was a height, so it was good again once the chain had regrown ([bug 2020](bugs/bug-2020-a-height-was-taken-for-a-history.md)).
A fix must refuse it for good, say where to go back to, and cope with the cursors that users have stored. After a restore from a backup, no replica knows anything of the lost blocks.

## What a cursor carries

Only the last of these was built. The others were argued.

| beside its position | sees a restore with no flag | says where to go back to |
|---|---|---|
| the era | no | yes, if the chain still has that era |
| the block's hash | yes | no |
| Raft's term | not always, since old images use terms again | not if the lost blocks had an election |
| **the block's time and era** | yes, unless two histories make one height in the same millisecond | yes |

The index has each block's time, and the archive its term, so no stored format changes. On a chain that has had no restore, a check costs one read of the index. It was not timed.

**Where to go back to.** A block of the cursor's era that is older than the cursor came before it, and whatever replaced the lost blocks is younger. So a binary search finds the last common block.
If the cursor's whole era is gone, as after two restores from one backup, the schedule gives a bound: its history cannot have made more blocks than the time allowed. Where nothing is known, the answer is 0.
An early answer only lists events again. A client that keeps a cursor with each credit finds the exact place through `History`, as the example does.

## Cursors that name no history

**A bare height** is good if its block is of era 0. Above the first restore it may be of either history, so it is refused as far as any history could have grown before the last restore.
Once the first restore is pruned nothing shows how far that is, and every bare height is refused. To accept them then would have ended the refusal after 30 days. `History` turns a height into a cursor.

**The field `cursor` stays bare in era 0.** The first plan was to lengthen every cursor. But the schema promises that an event's never changes, and a program that knows events by it would have credited each again after the upgrade.
The first build lengthened only a page's. That broke `feed-skips-after-restore.py`, which reads a height from it, and an older replica would have refused it during a rolling upgrade.
So events and pages have a second cursor, `resume`, which the clients return as a page's cursor. After a restore the two are the same, since the position may now be another event's. An event's bare cursor is also refused if the account has no such event.

**The code is `invalid_argument`,** with a detail. Clients of the last release end a feed on that code, and their watchers pass it on.

## What cannot be seen

- After images are put back with no flag, the ledger's blocks are just what a power cut would have left. A bare height must go on working after a power cut, so it cannot be refused. Nor can an event's bare cursor, if the account has another event at that very place.
- If the ledger is put back into a history that it had lost, it shows nothing of the one between. A stamped cursor of that one is still refused, but if that history began with no flag, the block that is named may be too late. A bare height below the last restore is accepted.
- Clocks that go back across a restore, by more than it took, can do the same.

`TestNoCursorLeadsPastWhereItsHistoryPartsFromTheLedgers` checks the rest on 3,000 random families of up to five histories, with and without pruning.

## What its tester refuted

The first two points above said too much.

- Since bug 2013, a term marks every outage of a majority. A stamp that held that count would show that a cursor's whole run is gone. `back-to-too-late.py` was sent back to block 215 for 57, and skipped $7,000.
- Heights that users have stored cannot be told apart. But a page's `cursor` is bare by our choice, so a program that stores it, and not `resume`, still skips (`page-cursor-still-skips.py`). It could be lengthened once every replica is new.

The upgrade also lengthens the cursors of events that followed a restore by `3fddd8af`. The changelog has the step.

## Every outage is a possible restore

This replaces the rules above for bare heights. Their cause was that only a flag counted as a break in the history, and that the ledger forgot a break when it pruned its blocks.

The blocks are now parted into **runs**, between outages of a majority, which their terms show. Only one history grows at a time, so a lost one grew only during this one's outages.
That gives each run a **reach**: the highest block that any history can have had when it began. A bare height between a run's first block and its reach is refused, and no feed gives one out.
`3fddd8af` marks no outage, so its cursors are of the first run, and go on working unless they were lost.

| where `cursor` is lengthened | verdict |
|---|---|
| everywhere | Programs know events by it, and read heights from it. |
| from the first outage on | The same, after any power cut. Commands and watchers of `3fddd8af` also misread such a cursor under a custom guest. |
| **up to the reach** | Built. That lasts as long as the outage did, and a sixteenth more. |

**Where to go back to.** A stamp says whether its block followed an outage. Only an era's first run is known to be one line, since two sets of images can begin runs of the same number.
Any other cursor goes back by all that it can have grown during the outages. Our first try sent a bare height back to the block before the outage, and the random test refuted that at its 17th family.
The mark is a zero or two before the era, and not a fifth number, so that replicas and clients which read four go on working through an upgrade.

**Past pruning.** A reach can outlast the blocks that show it.

| option | verdict |
|---|---|
| Refuse every bare height from then on | That was bug 2203, and would now follow any power cut. |
| Prune nothing until the reach can go too | A month's outage would double the disk. |
| Put the reach in the ledger's state | It needs an edition, and no rule reads the time. |
| **Keep the runs in a file, and ask the peers for it** | Built. It takes 33 bytes for each outage. |

**What it costs.** After a power cut that lost nothing, a height that a user types is refused if its block came within the outage's length. Cursors that a feed gave out are not.
A chain also enters a new run at every 1,024th election, which puts a few heights in doubt.

**What is left.** No replica has a record of a restore that an earlier release pruned, nor does a backup hold the file. Two chains can then have the same disks, though one lost a minute and the other a year, so no rule is right for both.
A replica takes the backup to have been at most half the retention old, and accepts all after a restore with no flag. A bare cursor that was lost beyond that, and has rested for longer than the retention, is accepted. `TestAHeightThatAnUnrecordedRestoreLostIsRefused` is marked for it.
Images that include memory pass no gate, and a clock that goes back across an outage shortens its reach. Only `resume` shows those.

`TestNoCursorThatAFeedGaveOutSkipsAnotherHistorysBlocks` tries both cursors of every block in 2,000 random families, in which any history may follow any other, with or without a flag.

## A power cut comes first

The last section's costs were worse than it says, and two of its choices are undone ([bug 2460](bugs/bug-2460-a-power-cut-broke-old-cursors.md), [bug 2461](bugs/bug-2461-a-guess-accepted-a-lost-cursor.md)).
We had assumed that only people type heights, and that `3fddd8af` gives out cursors only in the first run. Its documents tell programs to store heights, and its replicas serve during an upgrade.

**No rule serves both cases.** Take images at block 50. In one world the power then fails until second 300. In the other the chain grows to block 200, and the images are put back in second 300 with no flag.
Both then have the same disks, and both are asked for the cursor `200`. The first must accept it, and the second refuse it. A power cut is an ordinary fault, and the other breaks the runbook.

| a bare cursor from just after an outage | is |
|---|---|
| in `Feed` | given out and accepted, unless the chain lacks its block or the account its event |
| in `History` | doubted, as before. No older program calls that, and it keeps an older release's file from paying twice (bug 2030). |

**The guess is gone.** Where no replica has a record of a pruned restore, every bare cursor is refused, since a loud stop is better than a silent skip.
The random test of the last section is now `TestHistoryPassesNoCursorOfAnotherHistorysBlocks`.

## Zeros mark the run

Two things were left by our own choice. A page's `cursor` was bare in era 0, so a restore with no flag could not show in it. After a restore it was long, which `3fddd8af` [misreads](bugs/bug-2464-older-commands-misread-long-cursors.md).
Both need a cursor that says more than its position, and that an older reader takes for just that. Its Go and TypeScript agree on one such thing: leading zeros.

| a page's `cursor` | is |
|---|---|
| in era 0 | `0200` until a majority is first down, and then with 21 to 142 zeros, by the run's number and the block's time |
| after a restore, under a custom guest | likewise after an outage, and until then with up to 64 by the era. Up to 61 more stand before the index. So is an event's. After an outage, the index of a block's end [holds its time](bugs/bug-2682-zeros-said-less-than-a-stamp.md). |
| after a restore, under the built-in guest | long, as before |

A feed refuses a cursor whose zeros are not those of its block's run. One with none goes by the last section's rule, so nothing that `3fddd8af` gave out is refused after a power cut.
Our earlier try marked the cursors *after* an outage, and so had to refuse bare ones. This marks those *before* it too.

| also weighed | against it |
|---|---|
| Only the run's number, with one more zero for each outage | Built first. It missed all the twins below. |
| The time of the run's first block | A replica that has guessed where the run began would refuse good cursors. |
| An index that overflows, which the older Go reads as the end of the block | Its TypeScript still throws, and it cannot name a place within a block. |
| Refuse older clients under a custom guest | The amounts would not be wrong, but the programs would stop. |
| Zeros in an event's `cursor` in era 0 | Programs know events by that text, and would credit them again after the upgrade. |

**What it costs.** A shell reads `$((0200))` as octal, though no document called a page's cursor a number. A height that a user pads with zeros [can be refused](bugs/bug-2683-padding-was-taken-for-a-mark.md) once the chain has had an outage.
From its first outage on, a chain's pages have cursors with 81 zeros on average, which a short column cannot hold. Under a custom guest, a restored chain's have as many or more, and the text of its events' cursors changes once if that guest comes after the restore.
Zeros also say less than the stamp that they replace there. They miss some twins, and an era that was lost whole and began a multiple of 3,904 s before the next. If the ledger knows an earlier era with the same zeros, it treats the cursor as bare.

## What no replica can know

**Twins.** Each start from the same disks begins a run of the same number. We thought that this takes two restores. The fix's tester showed with `one-restore-skips.py` that one will do, if the replicas were stopped to take the images, or lost their power afterwards.
So after an outage the zeros also hold the block's time, modulo 61 ms (`TestAFeedRefusesMostCursorsOfALostRunWithItsOwnNumber`, which failed before). One twin in 61 still passes, as does one lost run in 61 whose number differs by an even count. More zeros would only lower those odds. Only a stamp ends them, as in `resume`.
A later run could at first have the zeros of its era's first, which the random test caught at seed 1268. With a modulus of 31, the script skipped its deposit in one run of two, whose times we did not record. With 61 it refused the cursor in all eight, whose times were 11 to 54 apart modulo 61.

**A cursor with no zeros** is a typed height, an event's in era 0, or an earlier release's. [Two worlds](#a-power-cut-comes-first) have the same disks and the same request, and need opposite answers. So only a witness from outside could decide.

| witness | why it does not close the bug |
|---|---|
| A client that shows a height beyond the head | It is refused then. To remember that would let any stranger turn a power cut into a restore, and stop the older programs. One that sleeps until the chain has regrown shows nothing. |
| A validator | All but one may lie, so the same holds. It would need a replica's signature on a lost block, and blocks are not signed. |
| A receipt of a lost block | It is signed, but exists only if a user asked for one, and bounds the loss only from below. |
| A watcher, for its own feed | It could, if it saw the lost blocks and its own disk was not put back. That was not built: it needs a stored list of losses, and the ledger's feed and any other watcher would still pass the cursor. |

If every machine is put back, the operator is the only witness, and `--restored` is how he says so.
