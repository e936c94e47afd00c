# Bug 2583: `exodus-small` was saved too slowly

**Found by** the playing of every scenario, at `e527ebdc`, on 8 cores that `holdout` shared. The p99 to be saved was 21.9 s, where 5 are allowed. All 300,000 withdrawals were paid rightly.

**The likely cause** is in its report. A withdrawal cost 102 µs at the leader, 81 at each of four followers, and 277 in the drill's own load. At 10,256 a second that is 7.2 cores, before the validator and the watcher, and `holdout` took 1.5 on average.
So only 6,974 were saved in a second, and the drill itself sent 100,017 requests late. No replica logged a ration.

**Still open.** Only work on speed would give it more margin on 8 cores. The scenario is unchanged.

**Test.** `TestASmallExodusIsSavedInTime` marks that one limit.
