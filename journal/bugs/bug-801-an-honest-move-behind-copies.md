# Bugs 801 and 802: an honest move waited on the links while the clocks ran

Both needed the option `hearing`, and were never released. Each took a tick from a validator with one sound path, which [is promised none](../../docs/protocol.md).

The one replica that hears the seat floods its moves in order, at 12.5 MB/s. The argument for one path took that trip to be 80 ms, plus whatever new moves came first, since those add debt. Two things add none.

**Bug 801: copies.** Just before the seat's last answer, liars give every replica two lanes of their own proofs. The answer then waits 1.3 s behind copies. The proofs' debt is forgiven at once, since only one question is open.
The other replicas report without it. One block takes a lane, the round closes, and the second tick takes the other lane, with no room for the move. The liars have proofs enough for about seven such ticks.

Floods count as held time, but only by their share of the replica's link. So a wider link is worse. We searched 322 mixtures of the burst's time and size and the seat's moves, for each speed:

| the replicas' links | mixtures in which a move took three ticks, before | after |
|---|---|---|
| 1 Gbit/s | 0 | 0 |
| 2 Gbit/s | 4 | 0 |
| 10 Gbit/s | 27 | 0 |

**Bug 802: claims.** A round has time to spare for the reference's 199 made-up claims, which take 80 ms of a link. A genesis may have 4,096 seats, whose claims take 1.6 s. If they are all one claim, they cost one bond. A move then took three ticks on a gigabit link.

| option | verdict |
|---|---|
| Count a busy link between replicas as held. | That adds up to 12 s to the 78 s that the bound allows for held time. Whoever resets one link could also stop every clock. |
| Send no move to a peer that has since sent it. | Liars can have both ends send in one order, and it does nothing for claims. |
| Send claims after other moves. | The honest claim would wait behind the others, and a new call drops it. |
| Forgive no debt that a link still needs for the pooled moves. | Chosen. Each replica works that out from its own pool. It only forgives less, so the 145 s of debt in the bound stand. |
| Each claim after a call's 200th adds its time on a link. | Chosen. It changes nothing with the reference's 200 seats. With 4,096, liars can make each round 1.6 s longer, and the bound on the wait was not worked out again for that. |

The greedy liars' five plans give the same waits as before, of which the longest is 629 blocks. So do the models of `flood`, `siege` and `worst`.

Both bugs were found by reading, and shown in the package's simulation, which drives the real rules at their real sizes. Neither was shown on real processes, where no attack of ours can time such a burst.
The tests are `TestCopiesThatQueueBeforeAnHonestMoveCostItNoTick` and `TestClaimsThatQueueBeforeAnHonestMoveCostItNoTick`. Both failed before.

## Tests that changed

| test | change |
|---|---|
| `TestTheClockStandsForEachThingThatCouldKeepASeatOut` | "All proofs" and "all proofs but 2" pinned the very forgiveness that was bug 801. Each now expects the proofs' 0.62 s on a link as well. |
| `TestDebtCannotBeForgivenMuchSooner` | This control takes the cap on debt down to 1 ms a question, and expects a late turn. The new term of the cap hid that, at 1.16 s, so the control now takes out both terms. Its limit and seeds are the same. |
