# Bug 2204: after an outage of a majority, nothing is paid while the beacons are down

Open.

**Found by** the tester of the operator's fixes. The fix of bug 2013 had made it.

**How it showed.** With no beacon answering, withdrawals were paid until three replicas restarted together.

**The cause.** Nothing is confirmed early for a window of ticks after such an outage, and there were no ticks. Nothing else could end that wait.

**What was tried.** The wait gives owners time to replace a key that old disks have brought back. So we let it end once every owner had vouched for its playing key, by naming it again. Commit `e605219e` has that.
It worked on real processes, but [let a thief have a lie agreed at once](bug-2420-a-thief-vouched.md), and was undone.

**Why nothing that the seats sign can end the wait.** Take two ledgers. One has had a power cut, and its beacons are down.
The other has had old disks put back, thieves hold every key that those name, and a flood keeps out the beacons and the honest party.
The replicas see the same in both: no probes, and every signature that they ask for. Paying in the first is a theft in the second. Counting blocks, or rounds in which every seat finished its turn, fails in the same way.

**What is left to try.** Only the replicas' operators know that no disk is old. They could state that for one outage. That [needs a new edition of the rules](bug-2560-a-power-cut-delays-payouts.md), and was not built. They can already end the wait by starting a beacon, or naming another.

**A tester's objection.** The argument stands only if all state is in the image. Two ways need no edition, and both are untried: a counter outside the disks that is raised before each change of seats, or a timed wait at the gate for the authority's signature, which operators would opt into.

**The test.** In edition 5, [witnesses](../witnesses.md) end the wait with no tick: `TestSettlementsResumeAfterAnOutageThoughNoBlockIsATick`. Editions 0 to 4 are frozen, and still wait.
