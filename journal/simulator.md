# Looking for a game that breaks a promise

> Both searches are still run. The figures are from plain bisection, which [wide splits](wide-splits.md) replaced. The pool's queues for seats, in which
> two of the faults below lay, went with their tests when [the leader began to pull seats' moves](old/door.md).

**The problem.** The argument for the bounds is a page long, and an error of one tick a move would pass every
drill: the reference constants then had 22 ticks to spare, and a drill plays one game in a quarter of an hour.

**Two searches.** `kestrel sim` plays the real ledger, pool, game and strategy on constants drawn so that only
1 to 3 ticks are spare, with lanes of 1 to 64 moves. `TestEverySmallGameBreaksNoRule` visits every position of
histories with two or four leaves, letting one adversary write each block. The first covers the pool and the
money. The second does not need anyone to think of the right attack. Run once with all 105 pairs of lies
about four leaves, it made 139 searches of 77 million positions in 38 CPU-minutes, and broke no rule. `KESTREL_LONG=1` takes
one pair in eight, and plays 100,000 random games, which take 15 CPU-minutes with `GOGC=400` and about twice that without.
Since the last fix below, those of seed 1 break no rule: 544,791 false claims, 8.3 million moves, 2.9 million full blocks.

**Can they fail?** Both find a winning lie when the budgets are overspent, and when full blocks tick. The second
fault is made by a mirror of the game that is told that every block was a tick, so the rules hold no switch for it.

    kestrel sim --games 2000 --overspend
    kestrel sim --games 5000 --full-blocks-tick

The report also gives the least room that any game left under each bound. That showed the first attackers to
be too weak: no lie came within 7 ticks of its bound. A liar needs to see the honest move in the pool and answer
it in the same block, and the defender must not look ahead. With both added the room is 1 tick.

## What was found

- **A tick that went to nobody**, which broke the bound on the wait: [clock.md](clock.md).
- **Seats that change hands could lock the honest seat out of the pool.** Found by reading. The dispute's
  queues had room for exactly 200 full ones. But a queue outlived its seat until its turn came, so behind a
  full lane the old and the new holder both had one. The honest seat could then add at most one move, and the next block
  would be a tick without the rest: censorship outside the budget. Queues of the unseated are now dropped at each
  block, and there is room for twice the seats (`TestSeatsThatChangeHandsTakeNoRoomFromAnother`).
- **A validator's own copies could fill its queue.** In 2 of 100,000 games (the first is 7848 of seed 1) it restarted again and
  again behind a full lane, sent its proofs each time, and then had a proof refused as busy. Copies of a proof in one
  queue now share their bytes (`TestCopiesOfAProofLeaveRoomForOthers`). They still count toward its 8,192 moves.

## What was argued and left

- *A signed envelope can be sent again by whoever has seen it,* until it expires, and the copies take room in its
  signer's queue. Blocks hold no signatures, so that takes someone on the path to a replica, who could as well drop
  the traffic. It counts against the censorship budget.
- *Liars can copy proofs that wait in the honest queue,* so that its 12 MiB hold duplicates and the next block is
  not full. That wastes at most a tick for each 12 MiB of proofs, about 10 if all 3,199 are of the largest size. It
  adds nothing to a false total, since a false leaf has stopped before its rival's proof is due, and it fits the slack in the dispute bound.
- *The simulated defender has no limit on throughput.* `kestrel bench defend` measures the real one. It also answers
  only one height in advance, and sends no page before the confirmation; the validator's tests and the drills cover those.
