# Bug 5464: a payout bid only for what its first row needed

**How it showed.** In a model's test, calls took the places of a drain. A payout's row that opened a purse tipped a cent for as long as it ran, and the command blamed `--max-tip`. A single such withdrawal tipped 10 cents, and was saved.

**The cause.** All rows shared one tip. Go chose it for the first row, so if that opened a purse, every other row paid for places that it did not need. TypeScript chose it by the kind.

**The fix.** In both clients a payout has two tips, of which one is for the rows that open a purse.

**The tests.** `TestEachRowOfAPayoutBidsForWhatItNeeds` and `sdk/test/bid.test.js`.

**The cost.** Go looks a batch up once more if it has a second row to a new recipient.
