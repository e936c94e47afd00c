# Finding slack under floods

> **Both ports have been replaced,** by [rounds](../rounds.md) and [turns](../turns.md).

**The problem.** No flood could buy a tick, but [`door.toml`](../../scenarios/swamp.toml) met its other limits with little to spare: 2.23 s a block
of 2.25, a gap of 5.6 s of 6, and 2,598 MiB of 3,072. `downloads` alone failed, with a gap of 9.9 s and 3,759 MiB. The ports' accounts
said that they held under a gigabyte and handed out one core each, so something was not being counted.

**How we looked.** A scratch build wrote profiles of the processor, the heap and the locks every ten seconds, in every process. We shortened the window to 40
ticks and the trace to what the withdrawals need, so that a drill takes four minutes. That keeps the six large blocks of the dispute and spreads them
over 42 blocks in place of 302, so its seconds a block are worse than the full drill's.

**Our wrong guesses.** We suspected ConnectRPC's pool of buffers on the seats' port, the ledger's lock, and the unpaced accepting of connections.
None stood out in the profiles. Each procedure has a pool of its own, and on that port none holds more than a part.

## What was wrong

- **A lost connection stayed in memory for two minutes.** The live heap grew by 40 MB every ten seconds, in copies of answers whose calls had ended.
  When Go's HTTP/2 server closes a connection, it stops the idle timer and then closes the streams, and closing the last stream starts that timer
  again. The timer holds the connection, whose queue holds its last few writes, and a write could be a whole graph. The port drops connections to make
  room, so this grew with the flood and had no bound. The port now has an idle timer of its own, and keeps answers in pieces of 32 KiB.
- **JSON was encoded outside anyone's turn.** It took 36% of the leader's processor time under `downloads`. It was paid for afterwards, by the byte, so
  when the flood began all its calls encoded an inbox at once. The codec now runs in `Work`, and an answer holds 8,192 messages at most, as a seat's did already.
- **Calls started before they were paid for.** Under `slow` the leader had 13,600 handlers at once. Go preempts a goroutine after 10 ms and puts it behind
  all others that can run, so a block that is built in about 0.1 s took 1.6 s, and 2.5 s more to commit. A handler now starts only in its host's turn,
  and an idle port saves up 100 ms in place of 500.
- **The port made up for lost time.** If its timer woke late because the machine was busy, it handed out all that it had earned meanwhile. Now it forfeits
  that time, so strangers get less just when cores are short.
- **Empty frames took the seats' lock.** A turn's bytes hold 60,000 of them. Under `garbage`, 40 goroutines were waiting for that lock on average.
  The reader now drops an empty offer and a stale `Seen` by itself.

## Measured

Each cell is one short drill on an 8-core virtual machine: seconds a block, the longest gap in seconds, and the largest replica in MiB. Bold
figures miss `door.toml`'s limits. The machines differ, and other changes landed between the rows, among them smaller blocks and graphs for seats.

| | all but `copies` | `garbage` | `slow` | `downloads` |
|---|---|---|---|---|
| before | 2.16, 3.8, 1,381 | 2.17, 3.0, 824 | 2.17, 4.3, 1,254 | 2.18, **6.1**, 1,592 |
| the timer, JSON and empty frames | 2.07, 2.9, 881 | 2.06, 2.6, 775 | **2.29**, **6.5**, 918 | 2.13, 3.9, 918 |
| and no making up for lost time | 2.09, 3.3, 883 | 2.11, 2.7, 808 | 2.15, 4.5, 927 | 2.08, 3.2, 940 |
| and handlers start in their turn | 2.06, 2.9, 882 | 2.08, 2.9, 769 | 2.14, 3.7, 941 (the worst of three) | 2.10, 3.0, 915 |
| the same on four cores | 2.07, 2.8, 874 | | 2.20, 4.4, 903 | |

The gain from not making up for lost time is within the noise of single runs. We kept it because it takes from strangers only while the machine is busy.

**What we left.** After a large block, seats that never say that they have it use the whole allowance for its delivery and then their patience. That makes
a gap of up to 3.75 s before any of the leader's own work, and it is why `slow` has the longest gaps. The kernel could tell us that a block has left, but an attacker
can withhold acknowledgements too, so that would improve the drill and not the bound.

## The full drills

Each row is one run on an 8-core virtual machine. *Alone* means `door.toml` with only that kind of flood. No lie gained a tick in any of them.

| with its limits in brackets | seconds a block (2.25) | longest gap (6 s) | largest replica (3,072 MiB) | bystander's longest visit (10 s) |
|---|---|---|---|---|
| *before, at 585e653* | | | | |
| `door.toml` | 2.07 | 5.5 | 2,005 | 2.8 |
| `downloads` alone | 2.07 | **7.6** | 2,948 | 5.7 |
| *after, at f1fc476* | | | | |
| `door.toml` | 2.02 | 3.2 | 1,053 | 3.0 |
| the same with seed 7 | 2.02 | 2.8 | 1,078 | 2.7 |
| `garbage` alone | 2.04 | 3.0 | 955 | 2.7 |
| `copies` alone | 2.01 | 2.7 | 811 | 2.8 |
| `withhold` alone | 2.01 | 2.5 | 802 | 2.4 |
| `slow` alone | 2.03 | 4.0 | 1,133 | 3.9 |
| `handshakes` alone | 2.01 | 2.5 | 811 | 2.5 |
| `downloads` alone | 2.02 | 3.3 | 1,093 | 2.9 |
| `uploads` alone | 2.01 | 2.5 | 1,204 | 2.5 |
| seed 8, 2,400 lies, `slow` and `garbage` from 256 hosts | 2.07 | **7.1** | 1,530 | **10.7** |

The run with 2,400 lies and 256 hosts is harder than `door.toml`, and misses two of its limits. By the drill's log, its slowest blocks were the flood's first two, which each held over a thousand
claims, and every replica took more than 1.5 s to catch up with the first. We have not profiled it. New blocks were later paced by seat. With that, at 4e5a294, only
the short drills were run: 2.06 s a block, a gap of 2.6 s and 880 MiB for all but `copies`, and 2.09, 3.1 and 892 for `slow`.

## With the defence off

Each is `door.toml` at full size, with a few lines changed in a scratch copy.

| the leader | result |
|---|---|
| builds by the wall clock, at most half a block late | Passes, and the best lie reaches 0. |
| asks only one seat for each move | Passes, and the best lie reaches 3. |
| builds by the wall clock, and asks the seats in one queue, in a random order | **Fails.** The true claim is kept out for 11 blocks, and the best lie reaches 22, where the limit is 15. We stopped it once all lies were refuted. |
| has no limit to its patience | **Fails.** No block is made for 86 s after the flood starts, and the drill gives up. |

We had expected the wall clock alone to fail. But a leader that has cores to spare hears the honest seat long before the block is due, so it is
[`starved.toml`](../../scenarios/starved.toml) that guards the clock. The dispute is also over six blocks after the close, so `door.toml`'s
limit on the lies' timers is tested only by the flood's first seconds. The other 296 blocks test the time and the memory.
