# Bug 5065: a host that overloads a port is neither answered nor refused (open)

**Found by** a model's run of `tools/repro/disks-fill-in-a-dispute.sh` [on crowded cores](../the-tests-that-ci-leaves-out.md#failures-on-crowded-cores). `Status` went unanswered for 60 s, while blocks went on.

**How it shows.** It came back in both of two runs with everything on two cores. In the first, every `Status` from the load's host timed out after 5 s, from second 111 until the script gave up at 250.
The second asked from two addresses. Three calls from the load's got no answer in 5 s, and three from another were answered in 46 to 98 ms. The port had 3,745 callers waiting, and the disks were not yet refusing moves.

**The cause.** The full disks have no part in it. A swamped port turns away a newcomer whose host is dearer than those that it is serving (`hasHope`). One host that overloads it alone is never dearer than itself.
So its calls are let in until the places run out, and a cheap one waits behind all the rest for each of its turns. Nothing bounds that wait in time. A dump of the goroutines had most of them waiting for a turn.

**The fix to try.** Turn a newcomer away when the queue ahead of it would take over a second or so, and drop calls whose callers have gone.

**The marked test** is `TestAHostThatOverloadsThePortHasACheapCallAnsweredOrRefusedAtOnce`. It has the real port on a simulated clock, and a handler that stands in for a batch's signatures.
At twice the port's capacity, about half of the host's cheap calls hear nothing for 5 s. Another host is answered.

## Chains that tipped over: not reproduced

[One drill](../the-offer.md#measured) at 10,000 withdrawals a second fell ever further behind, and [others](../sustained-load.md#what-went-wrong) stood still on starved cores. We played two drills of the default chain, once each.
Each had 20,000 accounts, and 100 withdrawals a second for 20 s, then 10,000 for 40 s, and then 100 for 60 s.

| stand-in seats | cores | outcome |
|---|---|---|
| 4 | 4 | It came back. All 408,000 withdrawals were paid, and the longest wait was 2 blocks. |
| 199 | 2 | The drill failed, saying that no block had come for 80 s. It had seen 34 blocks and no settlement, but the replicas' logs show 100 blocks, on time throughout. |

So in the second it was the drill's view that stood still, and not the ledger. Its process plays all the seats and users from one host, so starved cores and this bug could each explain that. We did not find out which, or why nothing settled. No test is marked for this part.
