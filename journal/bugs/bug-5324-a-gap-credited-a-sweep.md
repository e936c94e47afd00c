# 5324: after a gap, the example exchange credited a sweep to a customer

**Found by** a model's test of the clients and examples of `727021fe`.

**How it showed.** Alice's $100 was swept into Bob's address, and rightly not credited. After a later gap in the feed Bob had $101.01 for a deposit of $1.01.

**Cause.** A gap is settled as the balance less the credits, and the books had no record of money that came in without a credit.

**Fix.** The books [record each sweep](../exchange-records-sweeps.md), from the feed of either end, and a settlement leaves those out. A sweep by withdrawal that was still on its way stops the settlement. So does a sweep in older books, which do not say where it went.

**Test.** `TestAGapCreditsNoSweep`, `TestAGapCreditsNoSweepThatWasOnItsWay` and `TestAGapCreditsNoSweepThatOlderBooksLeftOut`.

**Cost.** The books grow by an entry for each sweep, and a settlement takes a call for each sweep into its address. In older books that have any sweep, a gap that brought money to an old address needs a watcher with no gap, or a person.
