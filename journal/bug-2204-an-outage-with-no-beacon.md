# Bug 2204: after an outage of a majority, nothing is paid while the beacons are down

**Found by** the tester of the operator's fixes. The fix of bug 2013 had made it.

**How it showed.** With no beacon answering, withdrawals were paid until three replicas restarted together.

**The cause.** Nothing is confirmed early for a window of ticks after such an outage, and there were no ticks. Nothing else could end that wait.

**The fix,** in edition 4. The wait gives owners time to replace a key that old disks have brought back. So it ends once every owner has vouched for its playing key, by naming it again.
The roll now tells an outage from a restore that somebody has stated, and the wait after a restore cannot be shortened. An owner's word from before the outage is refused, since a lost block may have replaced that key.

At first a seat that played with its owner's own key needed no word. `TestAfterARestoreNothingIsConfirmedEarlyForAWindow` failed with that, so nothing now ends the wait unasked.

`proofs/seats` now has the wait itself, which no model had. It refutes counting blocks, taking a playing key's word, taking only some owners' word, and keeping that over a second outage.

**Why the owners must act.** Take two ledgers. One has had a power cut, and its beacons are down. The other has had old disks put back, a thief holds the old playing key, and a flood keeps out the beacons and the owner.
The replicas see the same in both: no probes, and a signature of every playing key. Paying in the first is a theft in the second. Counting a round in which every seat finished its turn fails in the same way.

**What it gives up.** Old disks may also lack the block in which the only honest seat was taken. If every owner on them is hostile, and nobody says that they were put back, those owners can now end the wait. They could already keep that seat out by taking the vacancies.
A seat that is kept for a defender cannot be taken, so the wait goes on while one is empty. It also goes on once any seat has been vacated.

**The tests.** `TestAgreementsResumeAfterAnOutageThoughNoBlockIsATick` and `TestOnlyOwnersEndTheWaitAndOnlyAfterAnOutage` failed before. On real processes with both beacons down, nothing is paid after the first owner's `kestrel playing-key`, and all is after the second's.
