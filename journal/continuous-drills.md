# Drills and a checker for continuous chains

The drills counted everything by epoch: the load, the lies, the triggers, the waits and the end of the run. A continuous chain closes an epoch every four seconds while seats agree, and every minute when
they do not. So no file can say in advance what epoch 40 is. The checker also knew one game, one closed epoch and no roll.

## The checker

**One model, or two?** A second model would have repeated fees, sales and pages. So the hourly chain became the case in which the tree has one game, and the old tests of the model went on passing.

It was written from the numbered rules, without opening `rules/ledger`. Two things were read in `chain`, with the formats: the sums of `PipelineBounds`, and the constants' checks. So the 700 is checked against the page's table, and is less independent than the rest.
Then both were offered the same moves, most of them illegal, on 36 chains of 300 blocks. They differed in one thing, on which the page was silent: the order in which an outcome lists one epoch's games. The model first sorted them by id, and then by their making, which passed every random test. Only a drill with 199 liars showed that they follow their parents. Rule 22 now says so.

The model also follows 40 of the simulator's chains, and finds each of 14 errors that are planted in them. It does not have rule 12, since no record reaches 2^24 epochs.

**When is an honest seat connected?** No block says so. A block with no roll proves nothing, since a term's first block has none. A signature may be a window old. So the checker takes only a game move as proof, and keeps that until the next fault on the honest side or the leader.
A censor's tap does not hang up, so censorship excuses no roll.

**Lies on false parents have no timer worth reading.** Nobody opposes them, so they reach the window and are then burnt with their parent. `false_timer_max` counts only games that build on true claims.

## The liars

| option | why not, or what it cost |
|---|---|
| a mirror of the whole tree, in the attacker and in the drill | up to 6,601 games, twice. It is needed only if blocks run ahead of the truth |
| a new, small attacker | it would lose nests, forged proofs and the timings |
| **execute each epoch before taking the next block, and mirror only the true games** | chosen. Each game gets an ordinary campaign, which sees a block cut down to that game. The drill reads the same mirrors |

A liar's branch on a false parent is only a game's id and a start. Its claims have the bytes of the true ones, which is the case that once could have misled a pool.
The tactics that send illegal moves are refused on a continuous chain. With many games, a claim for "the next epoch" is often legal.

**Stand-ins** live in the attacker, for its execution. 199 of them cost one history and 995 connections. They pass every question, so a drill does not show what 200 real validators cost who all answer.

**Holding out in turns** goes by when an epoch closed. By the time of asking, the next holder has already signed the old epochs, and each handover would confirm them all.

## Wrong guesses

- The control's theft was confirmed and paid nothing. Its epoch closed with the first message, which was a deposit. A phase now begins with a withdrawal, and one with no rate sends nothing.
- `before_honest` let the honest claim through once the lie had been given. Both reached one block, with the truth first, so every id still equalled its epoch. The lie now gets a block to itself.
- A new field of the outcome ended the checker's replay with no violation, since only known fields were compared. A drill's lower limits showed it. Any difference is now reported.
- A lie for the last block sometimes came a tick late, and the ambush never began. On a continuous chain it is sent `ticks_per_move` sooner.

## First runs

One run each, on four cores that other programs shared. None of the four full-size scenarios had been run when this was written.

| run | result |
|---|---|
| `agree-small` | a median wait of 1.1 s from the request, with blocks of 0.2 s; 8.8 s at most, while the dead seat became dormant |
| `ambush-small`, before replicas kept every unrecorded inbox | the wiped validator never recovered, **the theft won**, and the checker said so |
| `ambush-small`, after | 51 bonds burnt, and the best lie reached 14 ticks of 70. The honest silence was 10, which is its lower limit. In the run before, which also failed for a gap in the model, it was 8 |
| `ambush` with a fifth of the window and the times, and 50,000 accounts | 3,184 bonds burnt, 2,005 claims on false parents, 199 signers of the theft; the best lie reached 40 ticks of 60; the longest wait was 113 blocks; one honest bond |
| the like with blocks of 1 s, under a load average of 250 | `slow_move`: true moves waited 28 ticks. The validator's calls to its taps timed out |

The taps share the drill's process with the liars' 995 connections. A profile gave 42% of that process's time to checking the same heads' signatures for each seat, and 2 GB to their queues of questions. Neither is mended.
