# Answering lies in scattered stores

**The problem (bug 3480).** Against an application that stores all over the heap and is then undone, [a validator on 3 cores](tuning-the-interpreter.md#a-wipe-measured) gave 281 moves a second, and against others 2,900 or more. Anyone can deploy such an application.

## What a move may cost

Each answer stops [a round's clock](../docs/protocol.md#rounds-and-ticks) for as long as its weight takes at 2.2 MB/s. So a validator keeps up, however many lies there are, if its 8 cores work out a move in that time.
The last three moves of a path need the leaves of one stretch of 4,096, and so a replay from a checkpoint. Liars can work out where replays are slowest.

`BenchmarkTheLastRoundsAgainstHostileApplications` times the last step before each of the latest 12,736 checkpoints, and puts 3,184 lies at the slowest. These are milliseconds of processor for a move, with a full heap and 2^31 fuel, in single runs on 8 quiet cores.

| | the split of a stretch | the split of a frame | the proof |
|---|---|---|---|
| **what the clock allows on 8 cores** | **7.8** | **7.8** | **14.9** |
| `scattered-stores-undone`, before | 12.1 | 11.1 | 21.0 |
| the same, after | 5.7 | 0.05 | 5.3 |
| `longest-log-undone`, before | 9.8 | 9.1 | 14.5 |
| the same, after | 5.7 | 0.06 | 5.5 |
| `stores-and-loads-undone`, after | **6.8** | 0.06 | 6.1 |
| `scattered-stores`, after | 5.4 | 0.06 | 4.7 |
| `payments-undone`, after | 4.4 | 0.07 | 3.8 |
| `scattered-loads`, after | 2.4 | 0.05 | 2.0 |

    go test ./internal/vm/history -run '^$' -bench LastRounds -benchtime 1x -kernel.bits 31

**So the promise of a move by the second tick did not hold.** By arithmetic, 3,184 such lies took 17.6 s, for which the clock stood 12.1 s. The rest is 5 rounds on a quick path, and 16 on the slowest sound one.
That would have come out of the window's margin of 78 ticks, so one such wave could not have confirmed a lie, even with both budgets spent. We did not work out what liars could gain by burning bonds in wave after wave.

## The causes

1. **Each stretch was replayed three times.** The cache held 1,024, and a round goes through 3,184 before it needs the first again. It now holds 4,096, in at most 272 MiB, which is 204 more.
2. **Undoing is dense.** A store takes hundreds of steps, but undoing it takes a few, so one stretch can store to hundreds of tiles. A replay read and hashed each of those, only to find the root of memory after each frame.
   The first pass has those 64 roots already. A checkpoint now keeps them if the stretch before it changed 256 roots of tiles or more. That took the checkpoints from 370 MiB to 381. The history's file holds them too, so its format is now 6.

These are medians at 2^30 fuel on shared cores, in milliseconds for a stretch's replay. The cache has no part in them.

| option | a dense stretch | the end of a long gap between checkpoints | |
|---|---|---|---|
| neither | 12.6 | 5.6 | |
| **keep the frames' roots** | 3.0 | 5.6 | |
| and fetch a tile's log ahead | 2.5 | 5.1 | Reading logs was 45% of the profile, but this gained too little for its code. |
| more fuel for a scattered store | | | Liars need only 3,184 costly stretches, and would still have had them. Not built. |
| more debt for a deep move | | | It would lengthen every dispute, and the bound. Not built. |

A replay also reads the roots of a tile's neighbours in one walk of the state's tree, and not in 128. We did not time that alone.

The wipe's benchmark, with a real validator on 3 shared cores and lies at random leaves, now gives 1,504 moves a second, and not 281. Its peak was 2,153 MiB, and not 1,985. It answered after 141 s, with what idle ports lend.

## What is left

- The split of a stretch has the least room. Its cost is now the run from the last checkpoint, of up to 32,768 steps. We wrote `stores-and-loads-undone` to lengthen that run, and it leaves an eighth to spare.
  A full guard has 29% more fuel than these runs, and so longer logs to read. With that, a better application or slower cores, this one move could still cost a few ticks of the margin. Closer checkpoints would help, for more memory.
- A lie in a stretch's first frame makes its proof replay the stretch before, which can push another out of the cache. By arithmetic such proofs take about 13 ms. We did not measure them.
- No drill has played these lies against real rounds, since a drill cannot begin with a full heap, and filling one takes over ten minutes of all the fuel.
