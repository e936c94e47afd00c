# The wallet page's references

The page drew a random reference for each payment. So a retry in another browser, or after the command, paid twice (bug 5381).

| option | finds | misses |
|---|---|---|
| Search the account's feed. | Any equal payment, whatever its name. | A first try that is not yet in a block. A busy account's, since a page has 100 events. The command would not find the page's. |
| Derive the reference from the move, as the command does. | Every unnamed payment that the ledger remembers, with one query for each. The ledger itself joins two tries that race. | A payment with a name of its own, or an older page's. |
| Both, which was built. | All of those. | See below. |

Nothing was timed. Bugs 5483 and 5484 lay at its edges.

A derived reference alone would have lost a payment. If the user means two equal payments, and the first is still being sent, both would get one reference, and both would be shown as done. So a reference that one of this browser's entries holds is not used again, and the second payment gets a random one. So does the one after 40 equal payments, since each takes a round trip.

## What is left

- Two browsers that sign equal moves before either is saved make one payment, even if two were meant. Each history shows that one.
- A named payment is not found once it is beyond the newest 100 events, or while the feed fails or takes over 3 s. A feed fails while the replica that keeps most is down, so signing does not wait for it.
- Once the ledger has forgotten the first of several equal payments, only the feed finds the later ones. The command has the same gap.
