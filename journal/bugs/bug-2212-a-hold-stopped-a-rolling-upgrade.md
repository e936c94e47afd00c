# Bug 2212: a hold stopped the ledger in a rolling upgrade

Overruled by [a later decision](../one-way-upgrades.md).

**Found by** the tester of edition 3, with `hold-stops-rolling-upgrade.sh`. One of two upgraded replicas came to lead, its first block had [a hold](../holds.md), and the other three exited. No release had this.

**Cause.** The leader did not ask whether its peers could apply a hold.

**Fix.** Each report of the hearing says that its replica knows holds, and whether its gate is open. Older replicas skip that section, and send none.
The leader adds no hold while the last reports show that it would leave no majority past their gates. A replica that is still behind its gate does not count, since it needs a running majority to open that.
A replica that has never reported counts as upgraded. While terms are pending, a leader that lacks a known majority builds nothing until a majority has reported in its term. So a report from before an upgrade lets no terms through.

We did not hand the lead to an old replica. That adds no hold either, and costs an election.

**Cost.** Until most replicas are upgraded, and whenever an old one leads, a notice runs as it did in 3fddd8af. From then on a hold stops the old replicas and watchers that are left, and the ledger goes on.

**Test.** `TestAHoldWaitsOnlyWhileItWouldStopTheLedger`. The script exits 0 in both of its cases.

**With a dead replica.** The tester of this fix killed one of three upgraded replicas. Its last report stood, a hold came, and the two old ones stopped.
The leader now knows when the upgraded replicas that still report are no majority. It then puts each pause off, and makes it up once they are, or else in the notice's last block. It also makes up those that it left out while most were old.
`TestTheLeaderKnowsWhenAMajorityNeedsTheOldReplicas` and `TestAPauseThatWouldStopTheLedgerIsMadeUpLater` show that. On real processes the ledger went on through a shortfall with one of three upgraded replicas dead, and the notice stood still afterwards. A new leader does not know what the last one owed, just as it knows nothing of what an old one left out.

**Open** if the notice runs out in that very state, or must begin again. The old replicas then stop, until the dead one is back or they are upgraded.
No hold can avoid that. They accept only blocks by which the first close after the notice enacts the terms. So with them as part of the majority, either the terms go through, which can be a theft, or no epoch closes and no further withdrawal is paid.
`TestNoHoldStopsTheOldReplicasThatAMajorityNeeds` shows it.

We thought that refusing all messages would help only until an old replica came to lead. A tester showed that to be wrong: two old replicas cannot elect a leader without an upgraded one's vote.
So withholding that vote, and refusing messages, could keep ledger payments and games going, while new withdrawals wait.
We have not built that, since it leaves the bug open. Refusing messages stops a close only if the open epoch is empty, and the page that proves a shortfall can come in the very block that closes one with messages.
For that block the old rules leave three choices: a hold, which stops the old replicas; no block, which stops everyone; or the terms. Leaving the page out enacts them too.
A tester objected that leaving the page out is the same as its arriving one block later, which we accept anyway. So that block does not show that no fix exists.
