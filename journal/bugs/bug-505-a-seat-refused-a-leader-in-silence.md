# Bug 505: a seat refused the leader's key, and told nobody

**How it showed.** A tester of the operator's tools found it twice, on real processes, and each time one liar took half the escrow.

- The leader's key was replaced while its old process ran. A firewall kept the newcomer from the other replicas, but not from the validator, which saw its certificate in a notice.
- Every disk was lost, and the ledger was restored with a replica's old credentials. A backup holds no roster, so only the validator, which had kept running, remembered the newer key.

Either way the validator refused the leader, directly and through every relay. No replica knew why, so the ticks went on.

**The cause.** Certificates went only from replicas to seats. So a seat could know one that no replica would ever hear of.

**The fix.** A seat now **informs**: it hands the newer certificate to the holder that it refuses, and to every replica whose head shows the older one. It does so again for as long as it sees either.
The replica takes it in as it would a peer's. So the old holder stops, and the others shut it out. One path is enough, to the leader or to a follower, and the seat still believes nothing that an old key says.

A liar gains nothing by it but what the authority has signed. The packet has a MAC of the playing key's, so a stranger costs one hash. A certificate that is known costs no more, so nobody gains by repeating one.
After one forgery that playing key is not listened to again, and no limit is shared between seats.

**The tests.** In `TestAKeyThatASeatRefusesIsShutOut` only a seat has seen the newcomer, and it reaches one replica. Without the fix the old key ran on in both cases.
`TestASeatCanHandOverOnlyWhatTheAuthoritySignedAndNoLiarCanHinderIt` tries strangers, forgeries, and altered and repeated packets.
On real processes the honest side now wins the first case. In the second, the replica with the old key stops as soon as the validator reaches it, and says why.

**What it cost.** The seats' port is of version 9. A certificate now takes effect once any seat has seen it, even if its replica never starts. So a replacement cannot be called off, and none may be signed in advance.
Certificates name no chain. The runbook has always said to use an authority for one chain only; if one is shared, any seat can now stop replicas with the other chain's certificates. Before, whoever held a path could use those to steal.

**What we did not take.** The seat could go on trusting an old key until a replica that serves has the new one. That would not help after a restore, and would give a thief longer.
A message on the playing connection would not reach a refused leader that is the seat's only path. One that anybody may send would need a limit on signatures, which liars could use up.

**What it left.** A restore still forgot the roster. That is [bug 525](bug-525-a-restore-forgot-the-roster.md).
