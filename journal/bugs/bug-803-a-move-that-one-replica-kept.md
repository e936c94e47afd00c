# Bug 803: a move that only one replica kept was lost for the term

It needed the option `hearing`, and was never released.

A replica keeps a pooled move for as long as the calls list it, and does not ask for it again. Its links carry the move once. So if the others drop it, nothing brings it back. The leader closes each round on a majority that lacks it.

We looked for every way in which a replica drops a move that another keeps. A new connection repairs nearly all, since it begins with the whole pool. One remains.
The escrow is short of a page, so one call does not list it, and the leader drops it. A deposit makes it due again. The only replica that the validator reaches has missed that one call, and so keeps the page.
Nobody is then paid from that page until the leader changes, or someone runs `kestrel pay-page`. No lie gains.

| option | verdict |
|---|---|
| Drop every page at each call. | Pages on their way to a block would add their debt twice. |
| Number the calls, and drop pages after a gap. | It mends this case alone, and changes the wire. |
| Drop any move that a fourth later call lists. | Chosen. It repairs any loss, also one that we have not thought of. |

A move that has reached the leader is listed by at most two more calls, since a round closes only when the queue fits one lane. So that costs no debt unless a move was lost.

It was found by reading, and shown only in the package: `TestAMoveThatStaysDueIsAskedForAndFloodedAgain` failed before.
