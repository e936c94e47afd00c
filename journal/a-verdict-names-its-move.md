# A verdict names its move

## The problem

A watcher keeps verdicts by epoch and number, and a restore gives those to other moves. A client that waited through a restore was told a stranger's verdict (bug 5013).
The fix had to serve programs that pass the ledger's `message` to a watcher and know nothing else, and new clients that meet a watcher of `727021fe`.

## The options

| option | for | against |
|---|---|---|
| The message has its block's cursor, and the watcher asks `History`. | One question serves a whole block, and is answered after pruning. | A cursor needs its era. `Move` and each held call would read the replica's record of runs, which takes the ledger's lock, and fails while an upgraded replica is still listing its outages. |
| The watcher keeps each message's id. | It needs no question. | It would be a new stored format, and a watcher that starts from a state has none of the older ids. |
| The message has its move's id, and the watcher asks `Move`. | The replica has the id at hand. Old programs gain it unchanged. | It is one question for each verdict, through the four that a watcher may have under way. At 100 ms from the ledger that is 40 verdicts a second, by arithmetic. An old watcher ignores the id, but refuses it in JSON (bug 5481). |
| The client looks the move up again after the answer. | It works with any watcher, and trusts none to tell of a restore. | It does nothing for curl, or for Go's `Watcher`, which has no ledger. |

We took the last two. Whoever has a ledger at hand asks it, and gives the watcher the bare place, so the question is asked once and the busy callers add nothing to a watcher's queue.
Having the watcher mark its answer as checked, and the client ask only if the mark is missing, would have left the client's path untested once the upgrade is over.

The look comes after the answer. A look before it shows nothing, since the restore may come during the wait. To pass wrongly it takes two restores within one question, the second of which brings the first history back.

## What it costs

- One more call to the ledger for each verdict or result that is asked for singly. Feeds, which carry ids, are as before.
- 66 bytes in each move or withdrawal that the ledger describes.
- A ledger that has pruned cannot tell a lost move from an old one. So a watcher refuses a stored message whose block is pruned, unless `move` is left out.
- A replica of `727021fe` gives no id, so nothing is checked until the replicas are upgraded.

## The other places that are used as names

| place | what was done |
|---|---|
| An epoch's number, in `status --wait` | The move is looked up again once that epoch is confirmed. |
| An expiry, in a retry | Bug 5015. |
| An era, kept by the Go client | Bug 5016. |
| An account's index, in a balance | `balance`, `withdraw all` and the page look the account up again after the answer. |
| An index in a dry run or a quote | Nothing. A dry run moves no money, and the ledger holds a quote's seller against the signer. |
| An index in a call's data | No client can know which bytes are one. A call should name its `payee`. |
