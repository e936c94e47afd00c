# Sustaining 10,000 moves a second beside a holdout

**The problem.** A stress test of `fb3032d8` offered 10,000 moves a second: 60% transfers, 25% withdrawals, 10% deposits and 5% calls. Beside a holdout it saved **1,283** a second, and about 1,600 when all signed.
All went well for 180 s. The guard then bound, and no transfer, deposit or call was saved for 490 s. [The guard](../docs/guard.md) bounds what a validator without a disk must fetch and execute in 240 s.

**The roofline.** With two replicas down and 199 seats downloading, the honest seat gets 1.12 MB a second, or 269 MB in all. The largest state took 144 MB of that, and assets were about to add 10.
A holdout keeps about 340 blocks unpaid, which is 6.8 million moves. So a move can have at most about 14 bytes, with nothing left for execution. Edition 4 counted 28, and kept up to two more windows unrecorded.

## Options

The first table is the stress test's model, which matched four scaled runs within 9%. It assumed the built-in guest's state of 126 MB. Edition 5's kernel, epochs and assets add about 33 s to each of its recoveries.

| option | guard, MiB | worst recovery, s | the mix beside a holdout | when all sign |
|---|---|---|---|---|
| edition 4 | 48 | 203 | 1,109 | 1,490 |
| A. name the target late | 48 | 203 | 1,406 | 2,699 |
| A, and transfers count 16 bytes | 48 | 203 | 2,140 | 4,107 |
| C. the guard takes the spare time | 88 | 240 | 2,051 | 2,755 |
| D. record each upload, and keep older states for a window | 48 | 203 | 2,651 | full blocks |
| D, and E. count each move by its length | 48 | 203 | 8,388 | full blocks |
| D and E, with a larger guard | 64 | 218 | 11,184 | full blocks |
| D, E, and F. clear the paid outbox from the state | 96 | 206 | 16,776 | full blocks |
| A, C, E and F | 133 | 240 | 12,361 | 23,721 |
| the second option, on links of 2.5 Gbit | 256 | 182 | 11,415 | 21,905 |
| links of 10 Gbit, and no other change | 512 | 101 | 11,835 | 15,898 |

A prototype of the third row, at a tenth of the scale, saved 2,258 and 4,234 a second. Faster links only move the cost to every operator.
With the kernel and assets, D and E at 64 MiB would need about 250 s. So time had to be found elsewhere. These are by arithmetic, each by itself:

| change | what it gains | |
|---|---|---|
| **A message weighs the greater of its length and an eighth of its steps** | 37.7 s. Execution had a fixed share of the budget, though ordinary traffic hardly uses it | chosen |
| **At most 2^19 deposits in an epoch** | 17 s against 2^21, which the lighter counts would have allowed | chosen |
| **At most 640 unrecorded epochs, where there were 1,024** | 6 s. The old count had to outlast two windows | chosen |
| **Fields of bits in place of bytes** | about a tenth of the mix's length | chosen |
| F, by the guest | 29 s at most | no. Clearing takes steps that no message has paid for, and stored chains keep their guests |
| At most 2^20 withdrawals in an epoch | 11 s | no. An epoch that cannot close would then stop withdrawals, and need a second reserve |
| Sizing the guard by the real state | 50 to 100 MB on a young chain | no. One cheap message can grow the state by more than it weighs, and the rate would fall as a chain filled |
| A form of its own for calls | about 30 bits a call | no. A call's steps weigh about as much anyway |

**Why the greater, and not the sum.** The state comes first, and each message is then executed while later ones arrive. The end comes at the latest, over all messages, of the downloads up to one and the executions from it on.
Each message but one appears in that sum once, as a download or as an execution. A step costs at most 11.25 ns on the assumed validator, and a bit takes 112 ns to arrive, so 8 steps to a bit leave a fifth to spare.

**The packing is the count.** Columns of bytes [come nearer the entropy](packing.md), and took 6.7 bytes for a move of the stress test's mix where this takes about 7.5, by arithmetic. But their worst case for given field lengths is hard to bound, and the short parts that every seat fetches after each block were hardly packed, at 28 bytes.
Earlier releases cannot read the new form, so a replica uses it only once the closed epochs are of edition 5.

## Slowing down, and not stopping

A plain limit is used up at the blocks' full rate, and then stops traffic until the first record, a window later. That record frees the same burst, so the pattern repeats.

| option | what happens to a flood beside a holdout |
|---|---|
| a plain limit | `proofs/guard`: blocks fall to the 512 reserved withdrawals |
| a limit that grows with the recorded state's age | not built. A record after a quiet time lowers it by more than the record frees, and stops traffic |
| each block takes a share of what is left | not built alone. After a burst the rate decays to a hundredth within five of its time constants |
| **a token bucket, whose refill falls to a 64th of what is left** | `proofs/guard`: no block takes fewer than 6,674. On the ledger itself, the worst minute has 6,891 a second, and later windows 12,216 |

The bucket never holds more than the guard's room, so admission has one test. It lacks nothing for what is recorded, which is why quick records allow full blocks.
When both budgets are spent as well, no record comes for 7 minutes more. Blocks then do fall to their reserves, gradually.

Bidders would have used all of the bucket before the free withdrawals' half of the slots began, leaving those 256 a block. While the guard binds, the pool therefore serves them first for half of its places.

## The other limits

| limit | at 10,000 a second beside a holdout, or 20,000 when all vote | what was done |
|---|---|---|
| the bucket of steps | 20,000 moves draw 6.9 million steps a block, and it gave back 4.2, so calls would starve | only calls draw on it. Payments are bounded by the block's slots anyway |
| the guard's steps | 1.2 billion of the 2.6 that calls may use | nothing |
| an epoch's places | 620,000 of 1,190,912 | nothing |
| pending epochs | 11 of 32 | nothing |
| pages | about 1,640 an epoch, so one block in 31 is no tick | nothing; the bucket's rate allows for it |
| a validator's inboxes | it downloaded at most 8.4 million messages ahead | now 2^24 and one epoch more |
| a replica's memory | 13 million messages of 36 bytes, and 12 old states | nothing. Packing the old inboxes in memory would save about 300 MB |
| uploads | one a minute, where there was one in ten | see below |

**Traffic goes on during a recovery.** An epoch that closes after the wipe has up to a bucket and 0.11 MB a second more before it, but its game also starts later. No vote settles anything meanwhile, so the bucket gets no refunds.
By arithmetic a seat's votes are then late for at most about 200 s.

**Uploads.** The stress test saw a gap of 3.1 to 3.5 s after each upload of 8.39 million accounts, with all nodes on nine full cores. Zstandard took 62% of a replica's work on an upload, since it ran once to lose to the columns, and once more for the file.
It now runs at its fastest level, and for a download only if the columns save less than half. `BenchmarkAnUpload` fell from 1.46, 1.60 and 1.62 s to 0.63, 0.66 and 0.70, by turns on crowded cores.
**That was not enough.** With 8.39 million accounts at 10,100 a second on 8 cores, a block was still late at each upload. All five replicas did the same work at the same moment. They now ask for 48 parts in a round, so such a state takes about 11 blocks.

| one run each, with two uploads | longest gap, ms | p99 to be saved, ms | worst minute |
|---|---|---|---|
| cheaper packing alone | 3,168 | 4,910 | 9,962 |
| and 48 parts in a round | 2,023 | 2,450 | 10,107 |

The second build also had a quarter of an hour of other changes, and the machine's other load differed.

**A wrong guess: that only time limits the guard.** At first every message weighed at least 48 bits, so a transfer of a cent weighed 60. With 10 million of those pending over 8.39 million accounts, a wiped validator held 3,113 MiB, and peaked at 4,713 with no limit on its collector.
A profile put two fifths of that in the histories' logs of tiles' roots, which grow with each balance that changes. That is about 285 bytes for each transfer in all, and a guard full of them would have needed 3.5 GiB.

| option | verdict |
|---|---|
| log no roots of the middle tier | saves a sixth, but adds about 5 ms to each replay, where a round allows under 1 |
| checkpoints twice as far apart | saves a twentieth, and doubles each replay |
| **a transfer weighs at least 80 bits** | at most 9.2 million of them, or about 2.6 GiB. The mix's rate falls from 13,200 to 12,200 |

Those savings are by arithmetic.

## Measured

All of it ran on a machine whose other cores were overloaded, and each figure is of one run.

| on the ledger's rules alone, at the default constants, with uploads of 10 blocks | offered | worst minute | most unrecorded, MiB |
|---|---|---|---|
| beside a holdout, 900 blocks | 11,500 | 11,500 | 70 |
| all vote, 900 blocks | 24,000 | 24,000 | 17 |
| beside a holdout, 1,200 blocks | 24,000 | 6,891 | 81 |

    KESTREL_LONG=1 go test ./internal/rules/ledger -v -run 'SustainTheMix|TooMuchTraffic'

`sustained-holdout` was cut to 220 s, with a window of 48 ticks and epochs still 30 apart, and played on 8 cores. It saved 10,068 a second in its worst minute, with a p99 of 2.72 s, and kept every promise. Its longest gap was 2.04 s, through two uploads.
`sustained`, at 20,200 a second, **did not keep up on those cores,** of which the drill's own process took three. It saved about 9,000 a second, and we stopped it after two minutes.
`guard-slows` offered 1,500 a second to a guard that allowed about 1,080. Each 16 s saved between 16,800 and 17,200, all that waited were saved later, and the checker's model agreed. Its floor on the load was our own slip in arithmetic, which failed the run and was then corrected.
Those three drills ran before a transfer's least weight rose.

**`guard-slows` then failed.** Played again afterwards on three starved cores, it saved 939 a second in its worst minute, and `Rates` named the guard. But the checker found one refusal as `busy` that it could not justify, with 65,129 moves waiting.
That was [bug 3820](bugs/bug-3820-abandoned-copies-refused-a-waiting-move.md).

Each wipe below starts from the largest state, with the accounts' assets. Three stand-in replicas give 1.31 MB a second in all, with no headers or delay, and the validator shares three cores with them. At 1.12 MB a second, each download would take a sixth longer.

| benchmark | guard, MiB | download, MB | back after, s | peak, MiB |
|---|---|---|---|---|
| `AWipeAtThePeak/random`: 18 pending epochs of the heaviest transfers | 88 | 219 | 167 | 1,124 |
| `AWipeUnderTheKernel/scattered-stores-undone`: 2.5 billion steps, and 3,184 lies answered | 96 | 198 | 196 | 1,735 |
| `AWipeAtThePeak/spread`, before the floor of 80 bits, with dollars only, on cores that two other jobs shared | 88 | 198 | **281** | **4,713** |
| the same with that floor, no calls, and the default `memory_mib`, on cores as crowded | 88 | 186 | **380** | 3,206 |

**The last two missed the budget.** Each got about one core, and took 336 and 369 s of processor time. That is over three times what `kestrel params` assumes for the last one's steps, though it includes the stand-ins, and a collector that ran often.
On eight free cores the last [took 167 s](second-reading-of-the-guard.md#the-heaviest-wipe), so the floor stays.

    go test ./internal/lab/bench -run '^$' -bench 'AWipeAtThePeak|AWipeUnderTheKernel' -benchtime 1x -timeout 2h -lent 0

## What it costs, and what is left

- **The estimate rose from 226 s to 229,** with assets. With the built-in guest it is 221, where edition 4 has 202. So a stored chain with three replicas must lengthen its budget to reach edition 5.
  A repair may not do that, so such a chain's repair was refused outright (bug 3620). It then stayed in edition 4, where a flood could stall it (bug 3621). A repair may now add a quarter to the budget ([the second reading](second-reading-of-the-guard.md#bug-3621)).
- **A replica that is emptied fetches more blocks before it serves:** two windows of them, or 13 million moves at these rates.
- **The reserve is smaller.** Beyond the common room it lasts 1,070 blocks of the heaviest withdrawals, where it lasted 2,048. The bucket makes the common room last 350 blocks or more, where 32 could use it up.
- **`Constants.Validate` does not check the budget.** It cannot tell a trial from a real chain, or know the number of replicas. `init` and `amend` refuse, and nodes report it.
- **The limit on steps still stops calls outright.** Only full fuel beside the lightest possible payments reaches it, or a record that is two windows late.
