# The page goes by what the ledger has said

Bugs 3030 to 3035, and 3011, 3014, 3016, 3020 and 3023, were found by using the wallet page and the TypeScript client as a new user would, with answers held back or lost.

## The cause

The page knew that a move was saved only from the answer to its own `Submit`. It took a balance from another call, and guessed which moves that counted.

| what the page assumed | what a user saw |
|---|---|
| A move with no answer is in no block. | With $77.94, after a transfer of $30.50, All gave $16.94 and not $47.44. It said that $40 would not move, and it did (3030). |
| A move that the page has stopped sending was not made. | "No money moved so far", of a payment that was made (3031). |
| A move under way opens no account, and takes nothing from the ledger balance. | A fee of $1.01 where it was $0.01 (3034), and no warning before a refusal (3035). |

## Options

| option | verdict |
|---|---|
| Take a move as saved once the feed's first page lists it. | No. That page has 12 events and comes by another call, so it can be older than the balance, and strangers can crowd it. |
| Give no All and no warning while any move is under way. | No. It is true, but a withdrawal can wait minutes for its turn. |
| Have a watcher name the last move that its balance counts. | No. It changes an API, and does nothing for the ledger balance. |
| **After reading a balance, and before showing it, look up each move that has no answer.** | **Chosen.** No answer of the ledger's is older than an earlier one, so a move that the lookup lacks is in no block that the balance counts. One that it finds has a height, which is compared with the balance's. |

It costs two calls a block for each unanswered move, and none otherwise. The same lookup is what allows the words "No money moved so far". Until it has been answered, the row says that the ledger has not yet said.
The account is now compared by the height of its own answer. It had been given the height of the status before it, which was a second way to count a move twice.

A second payment to a new address now leaves out the price of the account, and waits in the page until the first is decided. If the first fails, the second is refused, and offers the higher price. Sent side by side, the second could have reached a block first.

An equal move that another tab made, or this one before a reload, draws a warning for a day (3033). With no limit, a monthly rent would draw one every month. The day is a judgement, and was not measured. It [later became 30 days](one-decision-to-pay.md#the-page-had-a-decision-too-bugs-4000-to-4002), as in the command.

## The client lists what it takes

JavaScript drops a key that nobody reads, so a `reference` inside a move paid twice (3016). Moves, a payout's rows, queries and options are now checked against the keys that they have.
Strict lists of options for each method would have broken a program that gives one `{ signal, maxTip }` to every call, and gained nothing. So the options that cannot change what a move is are taken everywhere, and `reference` only where the payment gets it.
Earlier releases stored a move's stray keys in its order. `Order.parse` drops those, since they were never part of the id.

A tag of 64 hexadecimal digits is read as a key, and refused if that key's address is the sender's (3014). Comparing it with the secret would have missed a signer that keeps the key elsewhere.

## Tests

`cmd/kestrel/pagebalances_test.go` drives Chromium against real processes. The test of a rising price shows the page a lower one than the ledger's, since a real rise needs 5 million accounts.
Two small things have no test: the browser asks before a reload at the instant of signing, and the explorer names the balance that a deposit went to.
