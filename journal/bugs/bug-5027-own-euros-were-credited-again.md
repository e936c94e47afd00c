# 5027: an address's own euros came back from an application as a credit

**Found by** a model's test as a new user.

**How it showed.** An exchange's address put 100 EUR into a pool and took it out again. The example exchange credited 200 EUR.

**Cause.** A call names its caller's account of dollars and the purse that pays. A payment to another purse of the same key is an adjustment, and every adjustment was a credit.

**Fix.** A watcher gives such an adjustment the call's id, as `app_call.own_call`, and `Credit` and `creditOf` count it as nothing. The id also matches the two legs of a trade.
The watcher finds the call in the key's feed of dollars, where the ledger lists them all.

| option | why not |
|---|---|
| Show the payment as the call's event. | The ledger's page has no such event, so clients of `727021fe`, which merge the two pages, would drop it. |
| Store the caller with each change. | Epochs that are stored already lack it, so two honest watchers would disagree for as long as they keep those. |

**Tests.** `TestWhatAnAddressGetsFromItsOwnCallIsNoCreditInAnyAsset`, `TestEveryOwnCallIsMarkedHoweverBusyItsKeyIs`, and a case in `api/testdata/credits.json` for both clients.

**Cost.** A page of another asset's feed that has adjustments takes two more calls to the ledger. If the key's feed of dollars is busy it takes two or more for each block, and ends after eight such blocks.
Until all of a client's watchers are upgraded, they disagree about such an adjustment, and its feed stops there.

**Left.** A call by one address of an exchange that pays another of them is a credit there, in dollars too. A watcher does not know which keys have one owner.

That part is open, and marked in `TestWhatOneOfAnOwnersAddressesPaysAnotherThroughAnApplicationIsNoCredit`. `Credit` is told both addresses. It leaves out a transfer between them, and counts the same money when an application passes it on.
