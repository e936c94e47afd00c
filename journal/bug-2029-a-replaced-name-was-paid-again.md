# Bug 2029: a replaced name was paid again

**Found by** the design review, and the tester who replayed the known issues.

**How it showed.** A named withdrawal was rejected, and later replaced with `--anew`. Once the first try was forgotten, another machine paid the name again, though the replacement was within the ledger's memory.
With nothing forgotten, `SendOnce` and `Payout` gave the rejected move for a name that had been paid.

**Cause.** Only the command followed replacements, and only from the first try's id.

**Fix.** A name has four references that follow from it alone, and means the newest move under any. `client.FindPayment` is the one rule. [The design](one-meaning-of-a-name.md) has the options, the cost and what is left.

**Tests.** `TestANameMeansTheSameToEveryPayer` failed before for all four payers, and so did `TestAReplacementsReferenceFollowsFromItsNameAlone`.

**TypeScript.** `sdk/src/names.ts` holds the same rule for `sendOnce`, `recall`, `payout` and `checkPayout`. `sdk/test/names.test.js` runs the table through all four, and 10 of its 16 cases failed before.
