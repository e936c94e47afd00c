# Continuous settlement

A withdrawal waited for 10 to 70 minutes even when nobody objected: up to an hour for its epoch to close, and then a window. Under attack it could wait for 81.
This entry has the design, the review that mended it, and what changed when the rules were built. The rules are in [the protocol](../docs/protocol.md#continuous-settlement). No daemon plays them yet.

## The options

| | nobody objects | a seat holds out | worst attack | the honest side needs |
|---|---|---|---|---|
| hourly epochs | 10 to 70 min | 10 to 70 min | 81 min | one bond, one game |
| early confirmation, one epoch pending at a time | 4 to 8 s | 10 to 20 min | 43 min | the same |
| a pipeline that drops later claims on a dispute | 4 to 8 s | 10 to 11 min | 43 min | to execute dropped epochs again |
| **a game for each pending epoch** | 4 to 8 s | 10 to 11 min | 23 min | one bond, up to 19 histories |

Dropping later claims was the first plan, and looked much simpler. But one bond, spent in a claim's last tick, restarts a whole window for all that follows. In [the model](../proofs/settle/model.go), with a window of 6, the longest
wait is 20 ticks with dropping, 20 with no pipeline at all, and 13 with concurrent games. At the quick size those are 14, 14 and 9.

The review looked for something simpler, and found nothing. One game over all waiting epochs must fix its end when it starts, which is the second row. An independent game from the confirmed state at each close needs 19 honest bonds, or sells 19 lies for one.

A prototype on five real replicas, with 3 million accounts and the reference load, showed what each step gains by itself. Each row is one run.

| | epoch | wait: median, most | a follower's CPU, in cores |
|---|---|---|---|
| the hourly rules with `epoch_blocks` 16 | 612 s | 903 s, 1,216 s | 0.11 |
| early confirmation, recording every epoch | 12 s | 10.0 s, 16.0 s | 0.37 |
| the same with uploads skipped, which stands in for rare records | 4 s | 6.1 s, 8.0 s | 0.13 |

The pipeline gains nothing while all agree. In a simulated year of 200 seats at 99.8% uptime, it cut the longest wait from 1,205 s to 663 s. Padding a short epoch to 2^32 leaves cost 5.8 ms against 5.6 ms for 2^24, so `trace_bits` stays.

## What the first design got wrong

| it said | the hole | now |
|---|---|---|
| The leader's bitmap says who agrees, since a lying leader can steal anyway. | One wrong bit in network code would be a theft. | The rules check signatures, which takes 13 ms for 200. |
| Agreeing on a claim confirms its ancestors. | A false history with the true end has the same child. Signing the lineage fails too, once a validator has been misled. | Only the oldest pending epoch, by the ledger's own inputs. |
| A seat that leaves no longer counts. | A lie won in the block in which the last awake honest seat unstaked. | It is leaving for a window. |
| A restore only needs to wake the seats. | It can bring back a stolen playing key. | A window with no agreement. |
| The guard holds up the close. | With full blocks and uploads of 240 ticks, saved requests waited for 1,785 ticks. | It holds up admission: 555. |
| The previous state is kept for 120 ticks. | A download takes 52, and may be censored for 90. | A window. |
| The budget is for 540 ticks. | With pages that take 3 ticks a second budget starts: 630. | 600, which gives 555. |
| A bond moves once in each open epoch. | Catching up then takes a second bond. | Once into each claimed epoch. |
| The guard counts 2^21 messages. | It would slow an exodus after 157 s. | It counts packed bytes, and a withdrawal has 16. |

## Decisions while building

**One path for both kinds of chain.** An hourly chain is the case in which the tree has only its root, every serial is 0, every paid epoch is a target, and a close waits for the record. The new counters follow from the epochs there,
so snapshots leave them out. They are read back by what the snapshot holds, and not by the constants, which an amendment may have changed.

**A game's id goes where the epoch was.** The review wanted a new kind of claim that names its parent's serial. Splits, proofs, pools and questions would have needed that name too. With the serial in the high bits of the field that they all have,
no encoding changes, and the game and the names are untouched. A counter for the whole chain would have hidden the epoch from a validator. Serials count within an epoch and are never reused, even if their claims lose.

**Games start eagerly,** for every standing claim, and only between blocks. Starting one with its first claim saves 4 KB each, but a check would then have to answer for a game that does not exist, and a draft would have to undo the tree.
The largest tree has 6,601 games. Drafting and applying an empty block then takes 11 ms, and a snapshot has 19 MB. Its work list takes 27 ms and has 1.9 MB before compression, which the replicas' links have yet to be tried with (`BenchmarkTheLargestTree`, one run on busy cores).

**The roll lists the absent,** so a missing roll, a new seat and a forgotten seat all mean "awake". **The agreement is the last entry,** so its check sees the keys at the block's end and still cannot write.
Neither goes through `Try`, so no path from a socket can put one in a block.

**The window after a restore is in the rules.** The review left it to the leader, but the next leader would not know of it. It counts only ticks in which something is unpaid, since an idle chain shows an owner nothing.

**Which ticks count.** Silence, leaving and that window count only ticks that the budgets cover. The previous state is kept for a window of *any* ticks. With counted ticks a chain would lock up: no record for want of ticks, no close for want of a record, and so no ticks.

**The budgets do not cover an upload while all is paid.** The simulator's first attacker cut the honest seat off whenever that was free, and on a chain that records every epoch, no state was ever uploaded. That is so on an hourly chain too.
No lie gains by it. The attacker now lets one such block in eight through. With `record_epochs` it can stop closes only after 512 epochs with no upload.

**Top-ups on every continuous chain.** The review kept room in the inbox for a deposit that covers a shortfall. A top-up needs no room, so it is now taken whatever the guest's contract.

**The 24 bits of epoch** wrap in 777 days, and the review accepted that. A guest that skipped a record could then have one paid twice.

| option | against it |
|---|---|
| wider records | a new guest, so stored chains and other people's guests stay exposed |
| pay a record only if it matches its message | whoever made the old withdrawal can repeat its recipient and amount |
| an epoch whose number is still in the outbox takes no withdrawals | it blocks them, and needs empty epochs to close |
| **skip the numbers that records still bear** | the ledger keeps each page's stamps: 12 bytes for most pages that were ever paid |

The ledger sees each page whole when it pays it, so it knows exactly which stamps are left. Until epoch 2^24 a stamp is its epoch's number.

## How it was checked

The random test of the ledger plays all three steps, and checks conservation, undoing, frozen copies and snapshots after each block. The work list is held to the ledger for every move of every test.
When 34 rules or parts of rules were taken out, one at a time, a named test of the ledger failed for each.
Over 100,000 epochs with `record_epochs` 16, the largest snapshot had 12,641 bytes and the ledger had room for 49 epochs, just as over the first 500.

[The simulator](../internal/lab/sim/continuous.go) has the honest seat answer the work list with one bond. In 3,000 stretches of 274,386 blocks in all, attackers made 28,162 claims, up to 13 epochs were pending, and no rule broke. The longest wait came within 4 ticks of its bound. With the budget overspent, a lie wins.

Nothing here has run on real processes. The 700 blocks are derived, and a wiped validator's 235 s of 240 is an estimate that packing withdrawals has not been added to: twice as many messages fit in the same bytes.

## Tests that changed

None was deleted. The ledger tests' world now records the target in place of the confirmed epoch, which on an hourly chain is the same block. Its own account of the epochs learnt of records that cover several, payment in order, pruning, stamps and serials.
On a pipelined chain only, the lane may refuse a claim as over quota that a draft takes after a page of the same block has given places back.
