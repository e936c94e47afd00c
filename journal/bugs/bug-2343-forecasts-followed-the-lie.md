# Bug 2343: forecasts followed the leading lie

**Found by** the tester who kept the record, with `forecast-follows-the-lie.py`.

**How it showed.** A liar claimed epoch 1 first. Withdrawals of later epochs were told that no validator had claimed those, though the honest one had. A stage could also go back from claimed to saved.

**Cause.** The forecast looked only at the games that follow the leading claim.

**Fix.** If nobody has claimed there, it takes the first of the epoch's other games that has a claim.

**Cost.** A forecast reads every pending claim, of which there are at most 3,200 by default.

**Test.** `TestAnEpochIsClaimedThoughNobodyHasBuiltOnTheLieThatLeads` failed before.
