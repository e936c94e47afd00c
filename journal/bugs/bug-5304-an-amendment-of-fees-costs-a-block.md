# Bug 5304: an amendment of the fees alone delays its block's withdrawals (open)

**Who found it.** A model's test of `727021fe`, on real processes.

**How it shows.** They wait one block, where those before and after wait none. docs/amendments.md promises no delay.

**The cause.** `appendable` and `offerOf` refuse any close that enacts terms, even terms that overlap.

**A fix to try.** Allow an appendix if the terms overlap. That needs a new edition.

**The test.** `TestAnAmendmentOfFeesDelaysNoWithdrawal` is marked, and plays the script that first showed it.
