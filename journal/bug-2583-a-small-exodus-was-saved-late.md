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

**Still open.** The fixes since `3fddd8af` may have added a tenth to the cost. But that is one pair of runs on different cores, and the load's own cost rose nearly as much. Timing the two by turns would tell. The scenario is unchanged.

**Test.** `TestASmallExodusIsSavedInTime` marks that one limit.
