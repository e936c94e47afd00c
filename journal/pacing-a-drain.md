# Pacing a drain (bug 3782)

**The problem.** The first epoch of an amendment cannot close until all before it are recorded, which takes over a window beside a holdout. It has 1.18 million places beyond its reserves.
[At 10,000 moves a second](attacking-offers-and-the-guard.md#a-drain-runs-out-of-places-bug-3782) those went in two minutes, and then only each block's 512 reserved withdrawals were saved.

## Could the cause go?

| option | verdict |
|---|---|
| Let several epochs close with no game until the old ones are recorded. | Not built. Games, bonds, votes and buckets go by the terms of the last closed epoch, in the ledger, the checker and the validator. All of that would change, with the bound and `proofs/settle`. It is the only option that keeps the full rate. |
| Enact terms only at a close that leaves nothing else pending. | No. The holdout begins with that very epoch, and one who never stops would veto every amendment. |
| A larger inbox. | No. Its height is part of the machine. |

So the places stay as they are, and the question is how to hand them out.

## The options

Each was played on the ledger's rules alone, at the default constants with the kernel and the usual mix, from the switch until that epoch closed (`atTheSwitch` in `drainload_test.go`). The figures are moves a second in the worst minute, or in the whole drain if that is shorter.
An upload of 10 blocks is twice that of 3 million accounts, and 35 is that of the largest state. One of 290 stands in for a dispute that takes nearly two windows.

| offered, and blocks to upload | all vote: 20,000, 10 | all vote: 10,000, 35 | all vote: 20,000, 35 | a holdout: 10,000, 10 | a holdout: 10,000, 290 |
|---|---|---|---|---|---|
| as it was | 20,000 | 10,000 | 15,241 | **256** | 256 |
| Always share them out over 400 blocks. | **1,725** | **1,725** | 1,725 | 1,694 | 347 |
| Always keep half back, and share that out. | 20,000 | **8,660** | 6,328 | 976 | 301 |
| Once an epoch is late, share them over the bound of 700. | 20,000 | 10,000 | 10,986 | 966 | 362 |
| **Once an epoch is late, share them over a window and a third.** | 20,000 | 10,000 | 10,986 | **1,486** | 334 |

The 256 are withdrawals alone. With the chosen rule every kind of move gets in by its bid, and the smallest block beside a holdout had 2,763 moves, where it had 512.
That play begins with nothing else pending, so the first 10 blocks run free. If the holdout began earlier, the share is even from the start, as in the second row.

**What it costs.**

- Even when all vote, the last quarter of the places is paced, since pages or an upload can still be slow. That binds only once the epoch has taken 880,000 moves: in the third column, which used to end in a stop.
- Beside a holdout nearly a quarter is never used, since nobody knows that the upload will be quick. The mean over the drain fell from 2,139 to 1,782 a second.
- A dispute that outlasts the window gets ever fewer places, a hundredth of what is left in each block. After 700 blocks that is about 50, beside the 512 withdrawals.
- Only places are paced. Under 2^29 steps an epoch may meet the guard's limit on steps first, as it may with no amendment.

**A rule, and not the leader's policy.** The pool, the rates and the forecast all ask the ledger for room, and the reserved withdrawals must stay outside the share. As a policy, each would have needed its own copy of that.
The rule adds no stored state: the held places follow from the snapshot. It only refuses moves, and never touches the reserves, so no bound and no proof changes.

**A wrong guess.** We first meant to name the limit from the ledger alone, as the guard's is. But an epoch that has had a burst stays behind its even share for minutes after traffic has gone, and would have been called limited while nobody waited.
So `amendment` is named only while the leader's rates show that somebody does. Like `block`, it lingers for the 8 blocks that a rate holds.

**Free withdrawals** got 12 places of a share of 5,000 in the pool's test, since bidders used up the room long before their half of the slots. They now get half, as they do while the guard binds.

## On real processes

`amend-holdout` offers 1,200 moves a second to an epoch of 20,480 places, with a window of 50 s. Each program played it once, on six cores, with its data in memory.

| | `ab1bbb85` | with the rule |
|---|---|---|
| moves of the mix a second, in the worst 18 s | 0 | 312 |
| p99 of the wait to be saved | 42 s | 59 s |
| saved in the end, and paid | all | all |

All bids are equal there, and the load is four times the share, so most moves wait for the close either way. What the rule buys is that a higher bid gets in at any time.

It was played once more, with budgets of 20 and 45, while the leader was killed twice and a follower and the validator were wiped, all during the drain. Every promise held, and the worst 18 s saved 307 a second.
A first try with those faults saved nothing for 18 s. It had stated no budgets, and those that the drill derived left no room for votes, so it played edition 4. Released editions are not paced.
