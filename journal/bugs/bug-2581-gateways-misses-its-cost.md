# Bug 2581: `gateways` misses its limits on CPU

**Found by** the playing of every scenario, where it failed [one run in three](../cost-of-a-withdrawal.md). It is row T3 of the owner's list.

**Cause.** The limits are 60 µs for each withdrawal at the leader, and 40 at a follower. The real costs are at or just above them, and not because of crowding: on 16 quiet cores, `3fddd8af` and `e527ebdc` [each missed both in three runs of three](../against-3fddd8af.md). One run of `e527ebdc` on 8 cores of another machine met them.

**Still open.** Only work on speed would close it, and none was done. The limits are unchanged. No promise to users rests on them.

**Test.** `TestAWithdrawalThroughAGatewayKeepsToItsCost` marks those two limits, and fails on any other violation.
