# Bug 1720: a row that was waiting to be paid was called refused

**Seen.** A payout had just the money for its fees. The inbox filled, so it raised its tip to a cent. Twenty rows of 100 were then written down as `refused`, for `no_funds`.
Their first bids were still in the pool, and all twenty were paid after the command had ended. Whoever believed the file, and paid those rows another way, would pay twice.

**Cause.** The pool keeps an earlier bid when it refuses a later one. `SendOrder` goes back to its first bid for that reason, and `Payout` did not.
A bid with a tip and one without wait side by side, and each reserves its cost. So this needed only a balance below twice the fees of the rows on their way, plus their tips.

The reverse held for a run that followed a stopped one. It starts with no tip, and the stopped run's bids held the money.

| option | verdict |
|---|---|
| Have the bids for one payment reserve only the dearest | Right, but it changes the pool's books, and a tip beyond the whole balance would still be refused. |
| Never bid more than the balance covers for every row | Another machine may be spending it. |
| **Go back through the earlier tips, and believe `no_funds` only with none** | Chosen, in both clients. That batch then stops raising its tip. |
| **Answer `busy` if a rival with a tip holds the money** | Chosen too. Rivals in one queue were already answered so. |

**A wrong first fix** ended the goroutine that watches the tip, which cancels the call. The test on real processes caught it.

**Tests.** `TestARowIsNotCalledRefusedWhileItsFirstBidWaits`, on real processes, and `TestMoneyThatARivalInAnotherQueueHoldsIsNotCalledLacking` failed before. `sdk/test/rebid.test.js` covers the TypeScript client, against a stand-in.
