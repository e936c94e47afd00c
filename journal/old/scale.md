# Two hundred seats at once

> **This port has been replaced.** The ledger now asks the seats [in rounds](../rounds.md), and no block waits for one.

**Problem.** A wide claim is 5 KB, and every honest validator has every one ready. We feared that the leader would
drown in copies. We had only measured that on one machine, with one honest validator. And `crowd`, which runs 200 validator
processes on one machine, had gaps of 6 to 9 s between blocks and had once been killed for memory.

## On separate machines

Sixteen virtual machines (AMD EPYC, with AVX-512) stood in three sites, with round trips of 40, 60 and 80 ms. Their traffic went through
tunnels that use their own cores, and such machines differ in speed by up to a factor of two.

- Five replicas had 4 cores each: two, two and one to a site.
- Fifty honest validators had one core each, on seven machines of 8.
- The 150 liars played `flood.toml`'s attack from one machine, which also sent the load. From three more, one in each site,
  the same seats followed the blocks and offered every true move.

The constants were the reference's, with an epoch of 90 blocks. There was no fault and no censor. The public ports did not limit the last four machines.

    kestrel init --replicas $R --validators $FIFTY --seed 77 --accounts 3000000 --dishonest 150 --set epoch_blocks=90
    kestrel replica --config replicaN/config.toml --exempt $LAST_FOUR --log-level debug
    kestrel validator --config validatorN/config.toml --cores 1
    kestrel flood --genesis genesis --replicas $R --seed 77 --how copies --hosts 1 --lying 150 --machines 3 --machine N
    kestrel load --genesis genesis --replicas $R --record rec --seed 77 --accounts 3000000 --trace-steps 3800000000 \
        --withdrawals 40000 --zipf 1.1 --overdraft 0.01 --replay 0.01 --bad-signature 0.005 --collect-twice 0.01
    kestrel attack --genesis genesis --replicas $R --record rec --seed 77 --epoch 1 --members 150 --claims 2400 --lies 2400 \
        --lie-at uniform --lie-kind steal,omit,redirect --start after_honest --timing at_once
    kestrel check rec

The bytes read are the leader's `kestrel_ledger_seat_read_bytes`. The bytes sent are all that its machine's interface counted, with
the log's copies and TCP's repeats. Both are the mean and the most over the 14 or so blocks that hold the dispute. These are all the runs that we made.
Runs 1 and 2 were stopped once the dispute was over, so they were not judged, and their gaps come from the leader's log.

| run | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| commit | `4f59826` | `585e653`, with `675761f` | `dd8b309`, before a rebase | `c432069`, with `2a22e93`, without `a71767b` |
| the leader's link | no limit | 1 Gbit/s | 1 Gbit/s | 1 Gbit/s |
| bytes for a bisection | 113 | 113 | 65 | 65 |
| read for each block, MB | 38; 51 | 34; 59 | 35; 58 | 36; 56 |
| sent for each block, MB | 246; 394 | 461; 681 | 290; 445 | 215; 307 |
| longest gap, ms (limit 3,000) | 2,787 | **4,210** | 2,769 | 2,873 |
| `wait_max` | | | 315 (649 s) | 315 (650 s) |
| best lie, of 300 ticks | | | 1 | 1 |

`kestrel check` found that every promise held in runs 3 and 4. Each executed 3.8 billion steps, met 2,400 lies with 2,400 proofs in 13 full
blocks, and paid 39,000 withdrawals. In the fourth, a quiet block cost the leader 12 KB read and 0.6 MB sent. No replica took more than
1,425 MiB, and a validator took 471 to 501 MiB and 136 to 152 CPU-seconds.

**Our guess was wrong: the cost is in sending.** The leader asked for about 4,000 bodies to fill a lane of 1,536, and most of
what it read was names, at 82 bytes each. But it sends each block's outcome to 200 seats. A wide split makes seven bisections,
so an outcome was about 1.15 MB, and 200 of them take 1.8 s of a gigabit link. The first run hid that, since its link had no limit.
On a gigabit, which is what `seat_mbit` assumes, the link never drained, and half of what went to the seats was repeats. The first
block that was not full had to wait for the seats that were behind: 4.2 s.

**What we changed.** A bisection was 113 bytes, of which 49 gave its node's place. Nearly every one is of a rival or a child of the node
before it, so one byte now says which, and it takes 65. By the fourth run the leader also paced new blocks, so as
not to offer the link more than it carries, and the repeats fell from 44% to 24%. We did not build two other ways:

| way | why not |
|---|---|
| Followers send the blocks to some seats. | The leader would wait for a link that it cannot see, and a slow follower could cost an honest seat its turn. |
| A block is due 2 s after the last was built, and not after it was committed. | That hides the commit, but liars could then shorten the honest side's time with a large block that is not full. |

**What is left.** The first block of claims is 7.7 MB. Building and committing it takes 0.8 to 0.9 s, so the slack is only 0.1 to 0.2 s, and we never had
the leader in the site that is furthest from a majority. Do not give a replica less than a gigabit.

**The copies were stale at first.** The liars who copy worked out the true moves on one core, and listed the due nodes of all 2,400 false claims
besides. They fell up to 18 blocks behind, and offered names that the ledger no longer wanted. The second run gave them every core, which was not enough,
and the fourth spared them the list. Only in that one did their offers stop when the dispute did.

## A crowd on one machine

    kestrel drill scenarios/crowd.toml --out out

One run each, on a virtual machine of 8 cores and 32 GiB. The memory is the most that the whole machine used.

| | memory | `block_gap_max_ms` | `save_p99_ms` | best lie |
|---|---|---|---|---|
| before | 30.1 GiB | 8,454 | 11,901 | 4 |
| fewer cores for a short history and for a watcher's rehearsal (stopped after the dispute) | 27.8 GiB | | | |
| and no copies of zeros | 13.7 GiB | 5,285 | 3,466 | 3 |
| the same, with new blocks paced | 13.5 GiB | 4,678 | 4,413 | 3 |
| without that, and with the validators at the lowest priority | 13.6 GiB | 1,625 | 1,079 | 9 |

**The memory** was not in the seats' port. We first blamed the buffers that each core gets, which were a tenth of it. A heap profile
showed the rest: the interpreter copied every tile that the guest touched, and a call reads balances all over a table of four million. With
20,000 accounts nearly all of those tiles are zeros, so each interpreter held 50 MB of them, and a watcher has two. They now share one tile until the first store.

**The gaps** are what the [door](door.md) promises: overload delays a block, so that it cannot make a tick. The leader counts a
seat's time only in short waits from which it wakes on time. Here 200 processes want 8 cores in the same second, so it wakes late,
and a block takes as long as the machine needs. Half of that work was in the kernel while the memory grew, and most of that half has gone. The run at the lowest priority is a test of this explanation, and not a way
to run the drill: with the validators' threads given `renice 19` the gaps are back to what they were, and the lie gains what the starved validators
lose. So a gap of seconds remains wherever a replica shares its cores with 200 validators. We left it, since the only cure is to let those ticks pass.
