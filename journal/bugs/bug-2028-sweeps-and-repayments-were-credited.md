# Bug 2028: sweeps and repayments were credited as deposits

**Found by** the tester of the clients, with `exchange-sweep-credits-twice.sh` and `exchange-credits-repayments.sh`.

**Seen.** A swept $500 was credited twice. A seller got both her fast exit and a credit for the provider's repayment.

**Cause.** The documents said to credit `received`, which counts any money that arrives. The example had a guard for one of its two feeds, and for one of the cases.

**Fix.** One rule, `Event.Credit`, with its cases in `api/testdata/credits.json`. The suggested rule needed two more cases. An adjustment has no move, and is real money. A sweep from one of the exchange's addresses to another is from "another", and is not.

**Cost.** A payout that a faulty guest sent to the wrong account is not credited.

**Tests.** `TestOnlyNewMoneyFromAnotherIsCredited` and `TestTheExampleExchangeComesThroughARestoreAndASweep`.

**TypeScript** has `creditOf`, and `sdk/test/names.test.js` runs the same table.
