# Playing and judging an exodus

## The problem

All 3 million users should be able to leave at 10,000 a second. The lab could not ask that question. A phase held at most 2^21 requests, each took a call of its own, and all were signed at the start on most of the cores.
A wait counted from the sending, so a load that fell behind hid the ledger's delay. And 6,000 users a second with a connection each used up a process's 20,000 files.

## The load

| option | verdict |
|---|---|
| A second, lean generator, as a prototype had: 13 to 33 µs for each withdrawal | It had no replays, bad signatures, faults or record, so the checker could not have judged it. |
| Several load processes in each drill | 2,000 connections a second need only 4,000 to 6,000 files. |
| **The same script and one goroutine for each request, with gateways that gather them** | Chosen. Every key of `[load]` keeps working. The whole drill takes 80 to 110 µs for each withdrawal through a gateway, of which 30 are the signature. With the handshakes and 199 seats it takes 3 cores. |

A gateway sends 40 batches a block, with the real Go client, so its failover is tested too. Each envelope is a submission of its own in the record, dated when it was due, so the checker needed no change for batches.
A user with its own connection asks the next replica when one fails, and all its tries count. Several machines share the users by rank, so that each has rich and busy ones.

Four mistakes of the load's own showed only at this rate.

- It took in one answer for each release of requests. On starved cores it showed nothing saved for a minute.
- Users dialled while 12,000 handshakes waited for a core, and a replica resets a silent caller. They now wait before they dial, and that wait counts.
- It waited for block 1, so the first epoch's p99 was 4.6 s. It is now 2.2.
- It dialled providers without TLS, so nothing was bought.

## The whole run

One run of `exodus.toml` at `0ff22be7`, with every process on 12 virtual cores of their own. The machine's other 20 were overloaded.

| | measured | limit |
|---|---|---|
| paid; rejected; refused as wrongly signed | 3,000,000; 30,769; 15,385 | all |
| with a connection each | 621,532 | 600,000 |
| `save_p99_ms`, of the worst epoch | 2,405 | 3,000 |
| `request_wait_p99_s` | 747 | 780 |
| longest gap, at the kill | 2,350 ms | 4,000 |
| ticks a second | 0.498 | 0.49 |
| the wiped validator's return, with everything pending | 10.7 s, or 5 blocks | 90 blocks |
| replica; validator; watcher | 1,733; 1,337; 614 MiB | 4,096 |
| µs for each withdrawal, handshakes included: leader; follower | 127; 93 | |
| bytes written for each, by million | **697, 869, 1,007** | flat |

Each epoch's pages filled two blocks, which are no ticks, so each later epoch waited about two blocks more. The last also waited 70 s for the validator, which is held down so that a claim is due when it returns.
Without that the recovery measured 0 s, since nothing was due.

**The bytes are not flat over these three millions.** The first has had no large compaction, and snapshots grow until a move's lifetime has passed. That was 1,000 blocks in this run, and has since been shortened.
We expect a plateau near 1,100, but only the archive alone has been run to 30 million.

The record takes 1.7 GB, and the checker 89 s and 10.5 GB, so we left both as they were. The drill's own peak is 12.6 GB, since it collects garbage seldom. The whole run needs 10 GB of disk.

With everything pending, and the load over, status, accounts, feeds and the explorer's overview took 5 to 17 ms, handshake included. The explorer keeps to a share of a core, so a search for the busiest account took 0.5 s,
and it replays the game of such an epoch slowly, since it reads whole blocks.

## The highest rate

`gateways.toml` at other rates, for 30 s, one run each at `8b1a95fb` on the same cores. From 15,000 on it had 3 million accounts.

| a second | `save_p99_ms` | longest gap, ms | leader, µs | follower, µs | the same, less an idle replica's |
|---|---|---|---|---|---|
| 10,000, twice | 2,236; 2,313 | 2,003 | **75; 87** | **51; 59** | 48 to 60; 26 to 34 |
| 15,000 | 2,477 | 2,001 | **63** | 39 | 45; 23 |
| 20,000 | 2,666 | 2,001 | 58 | 34 | 44; 21 |
| 24,000 | 2,681 | 2,001 | 48 | 28 | 37; 18 |
| 27,000 | 21,232 | 2,002 | 53 | 31 | |

**24,000 a second hold, and `block_moves` is then the limit.** Above it the queue grows, some are told `busy`, blocks stay on time, and all are paid.
At 10 a second the leader takes 0.27 of a core, and a follower 0.25, mostly for probes and wake-ups. That is why the cost falls with the rate. With it, the aim of 60 and 40 µs is met only from 20,000 on, and `gateways.toml` fails those two limits.
At 15,000, `1bacc1fe` took 156 and 111. The [roofline](intake.md) is 13 and 10, so the ratios there are 0.21 and 0.26. The profile is flat: a follower's largest items are signatures (9 µs) and execution (5.5).

## What each change gained

`exodus-small.toml`, one run each on the same cores. [intake](intake.md) has its changes one by one.

| | an answer follows its block by, ms | p99 of the kill's worst second, ms | gap, ms | bytes written |
|---|---|---|---|---|
| batches on one goroutine, and parking | 500 to 850 | 6,126 | 2,734 | 1,752 |
| and answers at the commit, and the index in runs | 300 to 430 | 2,765 | 2,406 | 628 |

Before either, on starved cores, batches kept the ledger from making a block for 96 s. All the changes together, by turns on 12 cores of a quiet machine, with three runs of `gateways.toml` each:

| | leader, µs | follower, µs | bytes written | p99 after the first epoch, ms |
|---|---|---|---|---|
| `3a21db14` | 106 to 109 | 75 to 80 | 1,573 to 1,685 | 2,617 to 3,192 |
| `046d27d3` | 74 to 79 | 51 | 420 to 426 | 2,250 to 2,292 |

**One tip stopped the exodus.** With two providers and `fast_share = 0.02`, blocks held 2,750 withdrawals and the p99 was 38 s. That was bug 1380. After its fix all 6,006 offers were bought, with a p99 of 3.9 s, for under a twentieth of a core at each provider.

A second whole run, at `6eb88c11`, passed too. Its p99s were 2,289 ms and 745 s, its longest gap 2,298 ms, its recovery 8.7 s, and its largest replica 1,485 MiB. It wrote 700, 868 and 987 bytes for each withdrawal, by million.

## What is still weak

- **The moment of the kill matters.** Six kills at the full rate left gaps of 2.1 to 3.2 s. After the longest, the first block took only half of the backlog, and saves took up to 4.7 s.
  By our estimate that is 2% of a full epoch, so such a kill would pass the limit on gaps and miss that on `save_p99_ms`. Followers could stand for election as soon as the leader's connections are reset.
  We did not build that, since whoever can reset or crowd out connections could then depose a leader at once.
  We then cut the exodus to 64 s, with a window of 32 and one full epoch, and moved the kill by thirds of a block. At `e3085c89` the gaps were 2.4, 2.9 and 2.3 s, and the p99s 2.4, 2.75 and 2.3 s.
- **Twelve cores leave little to spare.** By turns with those runs, `0ff22be7` had p99s of **17.5, 6.1** and 2.3 s. In the first two the host withheld 196 and 66 core-seconds, and the load itself left late.
  But a run of the later commit lost 87 and kept up, so the cause is not proved. All six paid everyone rightly.
- A replica that restarts listens before it has read its disk, which took 5 s. Users who dialled it meanwhile waited up to 4.3 s.
- In one small run, which other programs disturbed, a block that paid 120,579 withdrawals was followed by a gap of 3.9 s. The whole run's 15 larger ones were on time.
