# Bug 611: calls that could never succeed were made for ever

**How it showed.** Five calls of the TypeScript client had neither an answer nor an error after 10 s: two with a number that their field cannot hold, and three with a chain's id that was another's, empty, or in capitals.

**The cause.** Both clients took every error but two codes for a replica that was down. That covered errors from before the request left, and a gateway's too, to which Connect gives codes like any others.
The Go client also read a gateway's `resource_exhausted`, a limit on calls, as the ledger's refusal `oversized`.

| | now |
|---|---|
| A request that cannot be encoded | It is encoded once beforehand, and fails there. In Go only a feed's query has text that could fail. |
| An id in capitals; one that is not an id | It is put in small letters; the constructor throws. |
| Every replica is of another chain | `OtherChain`, as in Go. |
| HTTP 4xx without one of the three codes that a replica gives with it | That address is passed over. If all answer so, the call ends with `ErrGateway` or `GatewayError`, which is no refusal of the move. |
| 408, 425, 429, 499 and 5xx | They are tried again. `oversized` is believed only of an envelope of over 64 KiB. |

A header by which a replica signs its errors would be exact. But a browser reads it only if it is exposed, and a proxy may drop it, which would turn "pruned" into an endless retry.
A stream of blocks still tries for ever, since its callers are daemons. So does a call that a captive portal answers with 200.

**The tests.** `sdk/test/hopeless.test.js`, `TestAGatewaysErrorIsNotTakenForTheLedgers` and `TestARequestThatCannotBeEncodedFailsAtOnce`. Against a real replica, the five calls hung before, and now four fail at once and the one in capitals is answered.
