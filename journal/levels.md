# One level, or two

> The choice of one level stands. Both designs were measured with plain bisection, before [wide splits](wide-splits.md) cut a path from 34 moves to 6.

**The problem.** BoLD nests its games because a state root after every step is too dear to hash. We kept one
level by making leaves cheap, with only a rough experiment to say that this was the better way. So we built the other path: 2^16 stretches of 2^16 steps,
state roots as leaves, and a bonded sub-claim under each disputed stretch. It is commit
`9ba7b7a24ae1a6872aa55862df30fb045659485c`, and has since been taken out.

    git checkout 9ba7b7a
    taskset -c 0-7 go run ./internal/levels -levels 2    # or 1; add -wipe-width 32768, and -worst

Both designs share the interpreter, the checkpoints and the batched hashing, and the real judge checks every
proof. One process plays the flood: the real guest with 3 million accounts, 2^32 leaves, 2,400 lies at uniform steps
from 150 seats, each played out, and lanes of 1,536. The defender gets 2 s of real work on 8 cores for each block,
and answers only what is due. It is wiped once, with no time down. Nothing is sampled or extrapolated.

| | one level | two levels |
|---|---|---|
| CPU to commit, in every epoch | 136 s | **31 s** |
| CPU to answer the flood | **7.5 s**, 3.1 ms a lie | 48 s, 20 ms a lie |
| CPU in all, with the wipe | 278 s | **111 s** |
| memory kept | 181 MiB | **97 MiB** |
| recovery, wiped at 500 games | 134 CPU-s; 31 s | **32 CPU-s; 24 s** |
| the same, with the games below 2^16 leaves | 126 CPU-s; 46 s | **79 CPU-s**; 40 s |
| the same, on the costliest epoch | 165 CPU-s; 39 s | **116 CPU-s**; 49 s |
| honest bonds at the peak | **1** | 2,356 |
| honest moves; everyone's | **52,472; 131,672** | 54,827; 136,427 |
| largest proof | 3,124 bytes | **2,068** |
| blocks to confirm, by time | 404 | 404 |
| blocks to confirm, with elimination | **381** | not built; see below |
| highest false total | 19 | 15 |

**How far to trust it.** These are single runs on an AMD EPYC that was busy with other work (load average 58 to
135 on 32 threads). Moves and bonds are exact. CPU is good to about 15%: repeated commitments of an ordinary epoch, some
on another seed or a slightly older build, took 121 to 141 s for one level, and 29 to 35 s for two. The wall times,
and the block counts and false totals that depend on them, are too noisy to rank the designs: recovery at 500 games
took 31 and 35 s for one level, and 22, 24 and 26 s for two. Two levels cannot go below the time of executing on one core, while
one level divides its hashing by the cores. An interpreter that recorded no effects would speed up two levels further.
The single level's pipeline has been tuned since that commit.
Two levels were also spared checking liars' sub-claims under true leaves, which this flood does not post.

**A wrong guess.** We expected two levels to lose on recovery, having 2,356 stretches to hash again. But those are
3.6% of the trace. Two levels need less CPU in all, in every run, and a quarter as much in a quiet epoch.

## The bound that can be promised

A path has 35 honest moves instead of 34, so a lie can reach 280 ticks: still safe. The trouble is the number of
moves. With N = 3,200 claims and S false sub-claims there are at most about 34N + 34S, and nothing limits S.

- **A quota cannot.** The one honest seat may need a sub-claim for each of N - 1 stretches, and the ledger cannot
  tell which seat that is. A quota of 3,199 lets 199 liars post 636,601: 21.6 million moves, or 14,100 full blocks,
  nearly 8 hours. Tying sub-claims to one's own claim does not help, since a lie in the last stretch shares every true leaf before it.
- **So only their price does.** Each false sub-claim buys 34 / 1,536 of a block. If liars stop at S = N the worst delay is
  about 465 blocks, against our 505, since proofs are small. At $1,000 a sub-claim, each further $1M buys 22 blocks, and
  the honest side must hold $3.2M more or lose. A cheaper sub-claim eases the second and worsens the first.
- **Elimination does not carry over.** A refuted sub-claim leaves its leaf open to another, so each stretch would need an entry
  window of its own.
- **Throughput is at its limit.** A sub-claim takes about 19 ms of CPU, so 3,199 at once are 7.6 s on 8 cores, where a move is allowed 4.
  That spends 2 of the 20 spare ticks.

**The choice: one level.** Two levels are the cheaper to compute, and BoLD's answer on bonds, that the attacker
always loses a multiple of what the defender locks, is sound where delay only has to be dear. But the promise here is a
fixed bound whatever the number of challengers, from one honest validator with one bond. Only one level gives that. Its price is about 100
CPU-seconds an hour, under 3% of one core, and the same again after a lost disk.
