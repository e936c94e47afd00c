# The longest wait that an attacker can cause

**The problem.** `siege.toml` called itself the worst case, and took 526 to 541 blocks. But a wait is the window,
plus the ticks in which an honest move is due, plus the full blocks, and the siege had neither of the last two at its
largest. It spent little of the absence budget, and its full blocks overlapped with that. A figure for "the longest
wait" means nothing until the attack behind it is as bad as we can make it, so we built that first, and measured it on
plain bisection before wide splits replaced it.

## The attack

[`worst.toml`](../scenarios/worst.toml) has three parts, which must not overlap.

1. **The most full blocks.** N claims have at most 2(N - 1) rivaled nodes at a height, and have that many only if
   they part two by two, each time in a node of their own. Lies that leave the truth at 3,183 different steps reach
   that only 12 heights down. So 3,183 `nested` lies share one false first leaf, and part at twelve seals after it.
   The seal at which most of them part lies in the history's second half, the one before it in the second quarter,
   and so on, which gives 1.5N rivaled nodes at height 31 already.
2. **The largest proofs.** Under a false base the judge checks only that a seal follows from the seal and the effects
   before it. Each of those twelve seals ends a forged frame of 63 stores to chunks that lie evenly apart, which has
   the largest witness that there is, 38,898 bytes. One of each two rivals can be proved: 3,182 proofs, at 215 a block.
3. **Both budgets.** One more lie enters when the true claim has 298 ticks. The trigger `late_rival` then starts 90
   ticks of censorship, and 120 of absence follow. The lie keeps the true path still through all the remaining moves.

| at full size, on 8 cores | wait | full blocks | imposed | best lie | honest moves | validator, MiB | replica, MiB |
|---|---|---|---|---|---|---|---|
| bisection with answers in advance (`5865837` and this attacker) | **655** | 140 | 209 | 214 | 66 | 593 | 1,590 |
| wide splits, moves on the public port | **546** | 31 | 208 | 209 | 11 | 549 | 1,968 |
| wide splits, with the seats' port | **548** | 32 | 209 | 210 | 11 | 575 | 2,197 |

Each is one run, on an AMD EPYC virtual machine that the validator shared with the replicas, the users and the liars.
The same attacker on the real ledger, pool and judge, with no network and exactly 210 ticks of outage, gives:

| `split_levels` | 1 | 4 | 7 |
|---|---|---|---|
| blocks to the confirmation | 683 | 562 | 548 |
| of which full | 141 | 44 | 33 |

    KESTREL_LONG=1 go test ./internal/lab/attack -run WorstAttackAtTheReference -v

With one level the wait is 683 and not 655, because answers in advance took most of the late lie's 33 moves off it.

## What else was tried

- **A model on paper had given 720 blocks for plain bisection, and that was not reached.** The old bound counted two proofs for each pair of rivals. The real
  judge accepts one leaf under any base, true or false, because the base fixes the whole witness. So proofs fill 15 blocks,
  and not the 51 that were allowed for.
- **Nested lies in the last block too** would overlap the outage: a fault is measured in seconds, and a full block that
  passes while the validator is away adds nothing. Played at the start, every full block counts.
- **Proofs as soon as they are possible** waste both kinds of move, since splits fill a block by number and proofs by
  size. With no network that fills 135 blocks in place of 141 with one level, and 32 in place of 33 with seven.
- **Holding every proof until fewer than a lane of splits is left** filled 31 blocks at full size. Seats take turns, so a few
  seats' last splits trickled in behind the others' proofs, 30 to 80 a block, and the proofs below them came too late to
  fill anything. Now proofs only top up a block while there are splits, and the next run filled 32. The sizes allow 33.4,
  so the real attack is one block short of its best.
- **Guessing the honest side's next moves** was needed only against answers in advance, and went with them. Both sides'
  nodes now fall due in the same block, so a late lie keeps the timer still by simply answering. It sends several moves
  at once only to catch up with a path that other lies have had split already.
- **The trigger could lose a race.** The drill and the validator hear of a block at the same time. With 34 moves on a
  path it did not matter who was first. With six, a fault one move late can find the game over. The validator's answer
  now waits, for at most a quarter of a block, until the trigger has acted. For the same reason `games_500` no longer waits
  for lies that only the last split would part, and the flood's censor starts at `first_rival`: by the first proof every lie
  is at its leaf, and can gain nothing.

## The search

    kestrel sim --longest --games 4096 --seed 1

The simulator keeps the reference window, budgets, trace and width, and takes a fiftieth of the claims and of the lane. It
starts with no attack at all, changes one to three of the attackers' choices at a time, and keeps the eight longest waits.
`go test ./internal/lab/sim -run WorstKnown -v` plays `worst.toml` on the same scale.

| the honest validator takes | `worst.toml` in miniature | the search, 4,096 games a seed |
|---|---|---|
| one block for a move | 546 | 546 and 546 (seeds 1 and 2) |
| two blocks, which is all that it may | 553 | 553 (seed 3) |

It found nothing worse, so the scenario stays. For one block a move that is no surprise: 546 is the claim's block, 299
ticks, five moves, 210 ticks of outage, 30 full blocks and the payout, and only the full blocks have any room left.

The search did correct us twice. Our first miniature took 545, because its flood shared the block of the true claim and
so took away that block's tick. And its best plans do not nest: they enter all 64 claims in one full block at tick 299, lie at
uniform steps, and make the honest moves themselves. With wide splits that gives as many splits as nesting does. It works
in the simulator because every witness there has the largest size, the true ones too. Against the real guest a true
witness is far smaller, and the siege, which is that plan, fills 18 blocks.

## The validator that took 5 GB

`siege.toml` with seed 10628 took 4,996 MiB and 1,303 CPU-seconds at `5865837`, against 890 MiB and 516 s with seed 15.
We guessed at a processor that is slow after AVX-512, and at the replays' caches. Both guesses were wrong. The run
repeated on an AMD machine (6,587 MiB, 1,244 s), and its profiles showed this:

- 83% of the heap was envelopes that had been sent and not answered, with 12,000 goroutines waiting on them. The
  history had a few hundred MiB, as usual. Past its soft memory limit the collector ran without pause, and took 71% of the CPU time.
- The validator answered up to eight heights in advance, and chose how far by counting the nodes that were due: four. But
  it also answered in advance below every node that *would* be due after those, and liars who play one another during
  the censorship make thousands of them. So it had 350,000 moves on its list, and sent them all again after every tick.
- It took the old envelopes back through an event on its own loop. Once a block's work took longer than a block, that
  event waited behind the others. It ran twice in the 90 censored ticks.

With seed 15 the list was 110,000 moves, the loop kept up, the event ran at every tick, and memory stayed under 900 MiB. So
the fault was there in every siege, and the seed only decided whether the loop fell behind.

A limit on the envelopes would have cured the symptom. Instead both causes are gone. Nothing is sent in advance, so the
list holds only the nodes that are due, which the game bounds to two for each claim. And a seat no longer sends: it
replaces its list of offers after each block, at most 4,096 are open, and a move's body leaves only when the leader asks
for it. Censorship therefore leaves nothing to pile up. The same siege, with seed 10628, now takes
824 MiB and 313 CPU-seconds.
