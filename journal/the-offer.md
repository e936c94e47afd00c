# Paying in the block that saves

**State:** built, and on for every chain with votes. [docs/votes.md](../docs/votes.md#paying-in-the-block-that-saves) has the rules. The last section here says what is missing.

## The problem

With [votes](votes.md) a withdrawal was paid in the block after the one that saved it. On 200 machines that took 3.3 s at the median and 4.3 s at the p99, at 1,000 a second. The targets are 1.4 s and 2.5 s.
[The timeline](where-the-time-goes.md) showed that the leader held every vote 0.85 s after the cut, and then waited 1.15 s for the next block. It also showed that an offer of half a second would be missed, since the slowest validator needed that long for its history alone.

A request waits 1 s for a block at the median and 2 s at the p99. So everything else must fit in 0.4 s.

## Options

Figures marked "counted" add up the phases of that timeline. They were not run.

| option | median at 1,000 a second | verdict |
|---|---|---|
| Commit at once, and follow with a short settling block at the last vote. | 2.1 s, counted. It would be 1.8 s with the end first. | No. It pays for two commits and for the head's trip in turn. And every constant that counts blocks, from a move's lifetime to a notice, would run twice as fast. |
| Stream messages to the validators as the leader admits them. | no better than an offer | No. Bids order a block, so no prefix is final before the cut. It would save only the execution, and most of a validator's 40 ms is hashing the end. |
| Offer the block, and vote after the history. | 1.9 s, counted | No. The slowest seat would miss every offer. |
| **Vote as soon as the end is known.** | no gain by itself, since the next block is far off | Built. It is what makes an offer succeed, and it gains 0.3 s at 10,000 a second. |
| **Offer the block, and settle it in an appendix.** | **1.2 to 1.3 s, measured** | Built. |
| Offer large blocks too. | | No. At 10,000 a second, 200 copies take the leader's link for a quarter of a second. With the build, the slowest seat and the commit, saving would pass 3 s. |
| Let an epoch close while one is pending. | | No; see below. |

## The design

**An appendix is the front of the next block, moved into this one.** The prototype let a settlement close the open epoch in mid-block, which needed its own conditions for a close. Here one entry runs the block's whole usual end, and only what concerns the newly closed epoch may follow.
So no rule of the tick, the buckets or the close has changed, and the proof of safety carries over: its adversary could already make any number of blocks between two ticks.
The leader builds a block as always, offers it, and executes it once more with the appendix. It holds no lock while it waits, and drops the appendix if another block has come.

Two rules did need care. If each block pays its own epoch, no tick begins with anything unpaid, so none would count. A leaving seat would never be vacated, and a dead one would never lapse. So the tick after a close counts, as it always did in effect, and the replicas listen for it.
And old states were let go only by a settlement before the block's end, so the appendix repeats that test.

**The leader sends the offer itself, and the others only fill gaps.** If all five replicas sent it, each validator would get five copies. A line that has not replied gets no second offer, so the leader knows which seats it cannot reach without any other signal.
On a good day nothing passes between the replicas. The validator keeps the offered messages, so it no longer downloads them after the commit.

**Pages come with the votes.** Asking for them afterwards would cost another round trip. Each seat proves a page or a few, so none has to send much.

**The leader stops waiting, and goes on offering.** It needs no probing to learn when waiting would pay again, since it sees when the votes come. It bears one miss, or a single slow moment of one machine in 200 would cost two blocks.
The wait ends 0.6 s after the block was due. That leaves 0.4 s for the commit within the 3 s that saving may take. The round on that block then ends after the next cut, but a tick needs only the round before.

**A validator's preview is only a memo.** It says that some inputs lead to some end. The loop uses one only when a head names those inputs, and the holdings still come from a history of the committed epoch.
So the code that defends still runs for every epoch, though now after the payout, and [unless the validator is too slow for that](the-slowest-payouts.md#votes-waited-for-a-history-that-nobody-needed). That costs the preview's processor time on top, which is about a sixth.

**No epoch closes while one is pending, as before.** The bucket's allowance, the quota of claims and the bound of 700 blocks are all derived from the spacing of closes, and the bound has no room to spare.
The harm was that a doubled epoch took twice as long to vote on, and so missed its block too. A preview now executes each block of an open epoch as it comes, so what is left after the close is one block's execution and the end's hashing.

## Measured

These are drills with 200 seats, 3 million accounts and blocks of 2 s. One seat is a real validator, and the rest are stand-ins that share one execution. A proxy put every seat 100 ms from every replica, with no loss and no slow start.
The replicas and the users were on loopback, so a commit and a request cost no round trip. All shared eight cores. "Before" is the same build with offers and previews switched off in the source. Each figure is one run.

| withdrawals a second | before: median, p99 | with offers: median, p99 |
|---|---|---|
| 12, and 1.1 million steps | | 1.22 s, 2.14 s |
| 1,000 | | 1.22 s, 2.19 s |
| 1,000, and 1.1 million steps | 3.08 s, 4.07 s | 1.34 s, 2.33 s; and 1.29 s, 2.27 s |
| 2,000 | 3.13 s, 4.10 s | 1.32 s, 2.30 s; and 1.32 s, 2.29 s |
| 10,000 | 3.66 s, 6.26 s | 3.89 s, 6.27 s; and 26.6 s, 36.3 s |

**These drills miss the target at 10,000 a second,** before and after. The eight cores were full, commits took 0.3 to 1.3 s on loopback, and the stand-ins vote only after their history. In the worst run the load and the stand-ins fell ever further behind. I did not find what tipped that run over.

At 1,000 a second with steps, the phases were these, in ms after the cut in the median epoch.

| phase | before | with offers |
|---|---|---|
| the block is built | 34 | 14 |
| the real validator has the messages | 319 | 67 |
| it has the end | 497 | 106 |
| the leader holds the last vote | 564 | 200 |
| the paying block is committed | 2,120 | 314 |

With a window of 30 blocks, 65 of the 200 seats broke together. That cost 64 s once. At 1,000 a second the waits were then 1.25 s and 2.21 s, and the longest was 2.72 s when the leader was killed.
The whole of `broken-seats` was tried once and this short one once more, on three crowded cores. The drill's own process starved in both, so they show nothing.

With one real validator on two cores and no stand-ins, at 10,000 a second, the end came 0.1 s after the messages and the history 0.5 s after them. Without previews the history came 0.35 to 0.43 s after them, in three epochs.
So a vote gains about 0.3 s, and the claim loses 0.1 s. The waits were still 5.2 s and 6.2 s, since one seat is asked for only 64 early pages of the 160.

Saving takes about 0.22 s longer. Its p99 was 2.63 s over a whole run with a seat that was too slow for the offers.

## What went wrong on the way

- **An appendix had no fields,** so all had one id, and the checker reported it as applied twice. It now has its block's height.
- **Validators would have asked every replica about every old epoch.** Each keeps a note of its last claims, and drops the older ones when a head names the newest as pending. No head names these epochs so. Reading found that.
- **A stand-in seat passed an offer, and then signed the same epoch,** because its spell ended during the leader's wait. It broke 17 s after the others in `broken-seats-small`, and cost a second window. Its conduct now goes by the time of the offer.
- **Early pages were shared out once, when the last vote came.** A seat now votes before it has the history that earns it a turn, so the first might have been the only prover. The leader now goes on asking until each share has its provers.
- **I expected a slow seat to cost exactly one block.** A seat that needs 1.2 s from the commit costs two, in the two blocks for which the leader waits in vain. [That has been mended](the-slowest-payouts.md#a-slow-seat-cost-two-blocks-and-not-one).

## What was checked

[The model](../proofs/votes/offer.go) has offers that fail, are lost or succeed at any time. It holds, in 2.8 million states at the usual size, and catches three more planted errors.
The checker has its own appendix, and takes the same random ones as the ledger. Its author also wrote the rules, so it is no second reading.

| attack | test |
|---|---|
| The honest seat has one path, to a follower. | It is paid in the saving block, and every block is a tick. |
| A seat passes, is slow, hangs, or signs a wrong end or other inputs. | The leader waits 1.2 s in all, and no bucket is charged. |
| A seat makes the leader wait as often as it can. | Every block is a tick. |
| All other seats sign a theft on each offer, and the honest one replies to none. | No lie is confirmed, and its bucket stays full. |
| The leader dies with all votes but one in hand. | Each withdrawal is paid once. |
| An old key makes false offers. | They get true votes, two executions in a block, and change nothing. |
| Provers withhold or forge pages. | The next block pays. |
| The guest makes money in an offer. | The validator passes, so the brake decides. |
| A rekey, a restore, a debt or new terms meet an appendix. | The rules refuse it, and the checker agrees. |

## What is missing

1. **A seat with an empty bucket can no longer get a claim in first.** It had one block for that, and was promised nothing. Drills that want such liars to claim have their taps stop the honest vote on that epoch's offer, where they have taps.
2. **An epoch of several blocks is not offered.** So the first epoch after a stall is paid a block later than it could be.
3. **A rekey misses one offer,** since only backings carry the next key's signature.
4. **TCP's slow start is not measured.** A connection that is idle between heads may need a second round trip for an offer of over 14 KB.
5. **Only the leader's log names a seat that misses offers.** `kestrel_ledger_offer_seconds` counts the misses, and no alert reads it.
