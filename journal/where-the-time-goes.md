# Where the time goes

This is the main job at full size, after [votes](votes.md) and before any work on their speed. **The machines mostly wait.** At 1,000 withdrawals a second, the wait for the next block is most of what a user sees. At 10,000, the slowest of 200 validators costs everyone a further block.

## The question

Do 200 real validators in three sites vote within half a second of a block, and what holds up the last of them? One machine cannot say. Its drills use stand-ins that share one execution, since 200 validators with 3 million accounts each do not fit on 32 cores, and they would all compute in the same instant.

**They do not.** The last vote reached the leader 0.85 s after the block was cut in the median epoch at 1,000 a second, and 1.99 s after it at 10,000.

## The method

There were 206 virtual AMD EPYC machines in three sites, with round trips of 100 ms between sites, no loss, and packets of up to 60,000 bytes through tunnels. Five replicas of 8 cores stood two, two and one to a site.
Each of 200 validators had a machine of 2 cores, which is a quarter of what the brief allows. The hosts were shared with others, and the machines' clocks agreed only within some tens of milliseconds.

Each column is one run on a new trial chain with 3 million accounts, the reference constants, votes and the kernel. The code was of the day on which continuous chains of edition 5 began to vote always. The load ran beside the lone replica, for 45 to 70 s:

    kestrel load --accounts 3000000 --zipf 1.1 --overdraft 0.01 --for 60s --per-s 10000 ...
    kestrel check RECORD --json
    go run -C tools ./timeline -from 3 /path/to/logs/*.log

The checker found no violation in any run. [`tools/timeline`](../tools/timeline/main.go) reads the daemons' debug logs. The machines' shares come from `/proc`, over 20 to 45 s in the middle of each run.

## The table

Times of phases are milliseconds after the leader cut the block that closes an epoch, in the median epoch. Three figures say when half, 90% and all of the validators had finished.

| withdrawals a second | 1,000, and a million steps | 1,000, and 190 calls of the swap offered | 10,000 | 24,000 offered, 19,100 taken |
|---|---|---|---|---|
| **request to payout: median, p99** | **3.3 s, 4.3 s** | **3.4 s, 4.5 s** | **5.5 s, 8.4 s** | **11.2 s, 18.2 s** |
| the limit, counted below | 1.4 s, 2.4 s | 1.5 s, 2.5 s | 1.6 s, 2.6 s | 1.7 s, 2.7 s |
| `fb3032d8` | 6.2 s, 8.2 s, in [another run](three-sites.md) at 12 a second | | 7.1 s, 10.4 s, on these machines | |
| epochs paid in the block after their close | 35 of 35 | 28 of 28 | 6 of 19 | 1 of 9 |
| the leader has built the block | 40 | 40 | 200 | 569 |
| it is committed and applied | 191 | 198 | 489 | 1,150 |
| validators hear of it | 254, 275, 290 | 248, 273, 289 | 536, 553, 567 | 1,145, 1,169, 1,182 |
| they have its messages | 295, 320, 359 | 297, 331, 361 | 731, 771, 885 | 1,519, 1,620, 1,671 |
| they have executed and hashed it | 416, 500, 795 | 476, 571, 865 | 1,033, 1,219, 1,936 | 1,906, 2,117, 2,842 |
| the leader holds their votes | 478, 558, 848 | 547, 641, 905 | 1,091, 1,272, 1,985 | 1,969, 2,198, 2,895 |
| the long tail, from 90% to the last | 290 | 264 | 713 | 697 |
| the last vote, in the worst epoch | 1,086 | 1,615 | 2,335 | 3,149 |
| the paying block is cut, and is committed | 1,999, 2,191 | 2,000, 2,198 | 3,999, 4,463 | 4,002, 5,057 |
| **The first 90% of validators, mean ms** | | | | |
| waiting for the leader to build and commit | 191 | 198 | 489 | 1,150 |
| waiting for the head to arrive | 54 | 43 | 37 | 16 |
| fetching messages (processor time) | 37 (6) | 52 (14) | 167 (98) | 271 (186) |
| executing and hashing (processor time) | 124 (183) | 170 (286) | 306 (474) | 297 (508) |
| the vote is on its way | 49 | 60 | 46 | 58 |
| **The last 10%:** executing and hashing (processor time) | 258 (258) | 314 (374) | 596 (690) | 589 (772) |
| **Computing,** in cores: leader and follower of 8, validator of 2 | 0.61, 0.59, 0.12 | 0.63, 0.57, 0.17 | 0.91, 0.75, 0.28 | 1.98, 1.15, 0.33 |
| **Sending,** Mbit/s: likewise | 55, 50, 0.1 | 55, 49, 0.1 | 158, 110, 0.2 | 243, 183, 0.6 |
| **On disk,** % of the time: likewise | 0.2, 0.4, 0.1 | 0.1, 0.3, 0.1 | 0.7, 1.1, 0.1 | 2.7, 1.9, 0.1 |
| **Waiting,** % of the cores' time that the daemon leaves unused: likewise | 92, 93, 94 | 92, 93, 92 | 89, 91, 86 | 75, 86, 84 |

Followers and validators are medians. The tunnels and the kernel took about 0.6 cores more on each replica. In the second column the load's allowances were too small for many of its calls, and only 83 a second were accepted.
In the last column the load could not keep its pace, and a third of its requests left late.

**The limit** takes the blocks of 2 s as given, so a request waits 1 s for one at the median, and 2 s at the p99. To that it adds 0.05 s to reach the leader, one round trip for the votes, one for the commit, and 0.05 s to tell the user.
The rest is the median validator's measured processor time, spread over its two cores. That is the limit for today's hashing, and less hashing would lower it. So the medians are 2.4, 2.2, 3.4 and 6.6 times the limit.

## Why the last ones were last

**They were on slower machines.** One validator was the very last in 17 of 35, 16 of 28, 15 of 19 and 8 of 9 epochs. Its host withheld 0.5 to 0.8 of its two cores, by the kernel's count of stolen time, and the median machine lost under 0.1.
The others that were often last were also among those that lost most. The last tenth took twice as long to execute, and their other steps took only 10 to 20 ms more, or 60 ms for a large inbox. All had the same work, and none failed.

A vote cannot be moved to another machine or repeated elsewhere, since each seat's veto is its own. So this tail can only be made shorter, by less work after the cut. With two validators for a seat the quicker one counts, which these runs did not try.

## The hard cases that it showed

- **At 10,000 a second the last vote arrives just as the next block is cut.** Two epochs in three then take two blocks. No epoch closes while one is pending, so the next holds two blocks of messages, takes longer, and misses its block too.
  The validators execute the first of those two blocks early. But the median still rises by 2 s, and the p99 by 4 s.
- **The leader does one thing at a time.** With full blocks it takes 0.6 s to build and 0.7 s to commit and apply, and takes in no moves meanwhile, though 6 of its 8 cores are idle.
  One block took 2.7 s, and the leader then handed over, because "its entries take too long to be committed and applied". That left a gap of 3.5 s, and the backlog took 20 s to save.
- **The five replicas send 255 Mbit/s at 1,000 a second.** The validators receive 120 of those, and the messages that they need are 51.

## What to speed up, in order

| change | it should gain | the measurement behind that |
|---|---|---|
| Pay in the block that saves, by offering it to the seats before the commit. | 1.3 s, at 1,000 a second | The leader holds every vote at 848 ms, and pays at 2,191. |
| Hand validators the messages as the leader admits them, and not after the cut. | up to 0.5 s for the last vote, or 1.4 s at 10,000 a second | All of fetching and executing now comes after the commit. An offer of half a second would be missed by the slowest seat in every median epoch above, and by half of the seats at 10,000 a second. |
| Build the block while moves arrive, and apply it without executing it again. | up to 390 ms at 10,000 a second, and 1 s with full blocks | Of 489 ms, only 100 are the round trip. |
| Let an epoch close though one is pending. | up to 2 s of the p99 at 10,000 a second | Only 6 of 19 epochs were paid in the next block. |

None of these gains has been measured yet.
