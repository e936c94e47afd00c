# Bug 17: the example exchange refunded an amended request

**How it showed.** A request for $1 was amended to $50,000 while its order waited. The order expired, the debit wrapped round, and the exchange paid $50,000.

**The cause.** The refund was read from the request, which the front end may change. The customer was read from there too.

**The fix.** The amount comes from the order, and the customer from the books. The check of a balance can no longer wrap.

**The test.** `TestTheExampleExchangeGivesBackWhatItDebited` and `TestTheExampleExchangeGivesBackToWhomItDebited`.

**What it cost.** The books have one more table.

**What failed.** Taking only the amount from the order would still have refunded the wrong customer.

**The attack on the fix.** On real processes, for 45 s, requests were amended to other amounts and customers, up to the largest number, and dropped, while the exchange was killed at random and 41 orders expired.
It never paid more than was credited. But a dropped request stayed debited, which is [bug 193](bug-193-a-dropped-request-stayed-debited.md).
