# What the fixes since 3fddd8af cost

`3fddd8af` and `e527ebdc` took three turns each on a fresh virtual machine of 32 AMD EPYC cores that ran nothing else, with a new seed for each run and no warm-up.
The quartered flood of [the earlier comparison](against-earlier-releases.md#the-method) had 16 cores. The other 16 played `gateways`, and then `BenchmarkAFullEpoch` of `internal/provider` beside `kestrel bench commit --steps-log2 32 --cores 8`.
Both drills were played without their `[expect]` tables, and the checker passed all twelve. Each cell has the three runs in order.

| | `3fddd8af` | `e527ebdc` |
|---|---|---|
| seeds | 18348, 24196, 7841 | 12719, 16022, 14754 |
| flood: longest wait, blocks | 308, 308, 309 | **312, 311, 311** |
| best lie, ticks | 109, 92, 108 | 106, 108, 107 |
| wiped validator's return, s | 6.2, 35.8, 6.0 | 5.9, 6.3, 6.1 |
| validator, CPU s | 88, 88, 84 | 81, 87, 85 |
| validator, MiB | 489, 491, 489 | 481, 486, 482 |
| largest replica, MiB | 1,097, 1,104, 1,133 | 1,073, 1,114, 1,064 |
| leader, µs for each withdrawal | 551, 582, 493 | 573, 603, 585 |
| `gateways`: leader, µs | 68.1, 66.1, 60.6 | 62.2, 64.3, 65.9 |
| follower, µs | 48.8, 45.8, 41.1 | 43.2, 43.4, 43.3 |
| p99 to be saved, ms | 2,368, 3,254, 2,171 | 2,210, 2,212, 2,192 |
| largest replica, MiB | 597, 577, 582 | **869**, 569, 626 |
| a provider's full epoch, s | 4.4, 4.6, 4.1 | 4.3, 4.5, 4.5 |
| rebuilding a history, s | 9.0, 8.6, 8.6 | 7.7, 7.9, 8.6 |

Only the flood's wait is worse in every run, by three blocks. Each commit brings its own liars, and the newer ones [save up their moves](bugs/bug-1602-stuffing-fills-too-few-blocks.md), so this does not say whether the product or the attack changed it.
The leader's median in the flood is 6% higher, and the ranges overlap. The one replica of 869 MiB was not traced. In the second run of `3fddd8af` the cores waited 67 s for the host, and in no other more than 7 s.

## Up to 48aea849

`3fddd8af` and `48aea849` took three turns each at `exodus-small`. [Bug 2583](bugs/bug-2583-a-small-exodus-was-saved-late.md) has the method, and the profiled copies. Each cell has the three unprofiled runs in order. All missed the scenario's limit on saving.

| | `3fddd8af` | `48aea849` |
|---|---|---|
| p99 to be saved, s | 40.8, 5.9, 9.7 | 24.1, 17.4, 18.5 |
| five replicas, CPU s | 245, 174, 176 | 206, 196, 199 |
| validator, CPU s | 10.3, 7.6, 8.1 | 8.4, 8.4, 8.7 |
| watcher, CPU s | 2.6, 2.0, 2.1 | **5.4, 5.7, 5.7** |
| the drill's load, µs for each withdrawal | 490, 247, 268 | 335, 288, 302 |
| largest replica, MiB | 675, 641, 667 | 669, 667, 628 |
| longest gap between blocks, ms | 2,298, 2,585, 2,582 | 2,193, 2,692, 2,630 |

Only the watcher is worse in every run, and its median is 2.7 times the old one. It now reads, executes and hashes each confirmed epoch again, to find [a false history with the true end](bugs/bug-2002-a-won-lie-raised-no-alarm.md). That cause comes from reading the code, and was not timed by itself.
The replicas' median is 13% higher, but so is the load's, and the ranges overlap. The scrubber's decoding ([bug 2704](bugs/bug-2704-a-mended-label-forgot-a-hold.md)), `internal/replica/replaced` and the pool's screening were not among the forty largest differences between the profiles. These chains are two minutes old, so that says nothing of scrubbing a large archive.
