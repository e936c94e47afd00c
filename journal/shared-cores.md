# Other work on a replica's cores

**The problem.** Replicas that wait for a core make [late blocks](late-blocks.md#bug-2562) and [fewer ticks](a-slow-restore.md#bug-2563). Drills on crowded machines showed both. The units gave no priority, and no metric named the cause.

| option | verdict |
|---|---|
| Count the waits on a round's clock | Unsafe. A lie would gain ticks in which nobody listened. |
| Real-time scheduling | Not tried. A replica under a flood could then lock its operator out. |
| **Priority, an alert, and a stated requirement** | Chosen. No rule can make a process run. |

## Beside busy loops

A drill ran five replicas, a validator and 10 withdrawals a second on three virtual cores, with blocks of 2 s and one silent seat, so that every tick needed a whole round. Each row is 30 s. "Ahead" means that the loops ran at nice 19, which is the lead that `Nice=-19` has over ordinary work.
Where a cell has two figures, there were two runs. The waits are the lowest and highest of the five replicas.

| loops | priority | ticks, of blocks | seconds waited in a second, over all threads | mean wait, ms |
|---|---|---|---|---|
| 0 | | 15 of 15, 15 of 15 | 0.3 to 0.4 | 0.1 |
| 30 | equal | 15 of 15, 15 of 15 | 1.2 to 1.7 | 1.9 to 2.4 |
| 75 | equal | 15 of 15 | 1.7 to 2.0 | 4.9 to 5.6 |
| 150 | equal | 12 of 15, 14 of 16 | 1.9 to 2.3 | 11 to 13 |
| 300 | equal | 9 of 16 | 2.4 to 3.1 | 19 to 25 |
| 750 | equal | 2 of 5, and it took 50 s | 3.4 to 3.8 | not read |
| 150 | ahead | 15 of 15 | 1.2 to 1.3 | not read |
| 300 | ahead | 15 of 15 | 1.3 to 1.6 | 0.7 to 1.0 |
| 750 | ahead | 16 of 16, 15 of 15 | 1.1 to 1.6 | 0.6 |

**The first metric was the wrong one.** It was the time waited in each second, which is the fourth column. A healthy replica with priority shows 1.6, and one that loses ticks 1.9, and the figure grows with the number of threads.
The mean wait parts the two by a factor of ten. So the metric is a summary, and the alert fires above 3 ms.

**A weight alone would not have done.** `CPUWeight` counts only among the siblings in a slice, so in `system.slice` a login session's compiler would still get half of the machine. Hence `Slice=-.slice`.
`Nice` serves where the processor is not shared out by control group.

**Not tried.** `systemd-analyze verify` of systemd 252 accepts both units, but no systemd has run them, so only the effect of `Nice` is measured.

## The tests

The two marked tests asked for what no rule can give. Each now checks the requirement from both sides. With waits of 50 ms, blocks keep their schedule and all are ticks.
With longer ones, ticks must slow and not stop, the schedule must come back afterwards, and the checker must find no broken promise.
