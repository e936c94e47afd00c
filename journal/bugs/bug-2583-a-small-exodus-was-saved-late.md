# Bug 2583: `exodus-small` was saved too slowly

**Found by** the playing of every scenario, at `e527ebdc`, on 8 cores that `holdout` shared. The p99 to be saved was 21.9 s, where 5 are allowed. All 300,000 withdrawals were paid rightly.

**The likely cause** is in its report. A withdrawal cost 102 µs at the leader, 81 at each of four followers, and 277 in the drill's own load. At 10,256 a second that is 7.2 cores, before the validator and the watcher, and `holdout` took 1.5 on average.
So only 6,974 were saved in a second, and the drill itself sent 100,017 requests late. No replica logged a ration.

**Sharing is not the whole cause.** It also failed twice at `ca1cb702`, on 8 cores of its own. The last two rows ran side by side on an otherwise idle machine.

| commit | p99 to be saved, s | µs: leader, follower, load | outcome |
|---|---|---|---|
| `ca1cb702`, with the other cores busy | 13.7 | 98, 78, 281 | the load used up its 20,000 files, and the drill stopped |
| `ca1cb702` | 8.2 | 94, 73, 248 | missed the limit |
| `3fddd8af` | 3.5 | 83, 66, 227 | passed |

**By turns, `3fddd8af` fails too.** It and `48aea849` took three turns each on a fresh virtual machine of 32 AMD EPYC cores (family 25), with no warm-up. Each turn played the unchanged scenario twice at once, on 8 cores each, the second under `perf record -g -F 100`:

    taskset -c 0-7 unshare --net sh -c 'ip link set lo up; ./kestrel drill scenarios/exodus-small.toml'

All twelve missed the limit on saving, and nothing else. The rows are in order, and each cell has both copies.

| commit | p99 to be saved, s | leader, µs | follower, µs | load, µs |
|---|---|---|---|---|
| `3fddd8af` | 40.8, 34.6 | 134, 132 | 112, 106 | 490, 427 |
| `48aea849` | 24.1, 18.7 | 111, 111 | 90, 87 | 335, 315 |
| `3fddd8af` | 5.9, 5.4 | 83, 84 | 68, 66 | 247, 240 |
| `48aea849` | 17.4, 18.3 | 97, 108 | 78, 87 | 288, 317 |
| `3fddd8af` | 9.7, 13.2 | 94, 95 | 72, 76 | 268, 282 |
| `48aea849` | 18.5, 18.2 | 106, 102 | 82, 81 | 302, 299 |

**What that shows.** The scenario has no margin on 8 such cores, at either commit. The drill's own load takes about two fifths of the CPU, and the largest item in it and in the replicas is the users' own connections. A tenth more cost about doubles the p99.

**Still open.** A regression of about a tenth is likely, but not shown: `48aea849` was worse in two turns of three, and in the pair above, yet all its runs lie within the range of `3fddd8af`, whose slow first turn is unexplained.
The profiles point at no fix. Most of the difference is in serving and opening connections, and in checking signatures, and the load's code for its connections is the same in both.
[The watcher's added cost](../against-3fddd8af.md#up-to-48aea849) is certain, but is under 4 CPU-seconds in a whole run. Nothing was changed, in the product or the scenario. Playing both commits at once, with their cores swapped in turn, would cancel the host's drift.

**Test.** `TestASmallExodusIsSavedInTime` marks that one limit.
