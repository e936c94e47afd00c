# 5029: a fast exit of "at most 1%" cost 50%

**Found by** a model's test as a new user.

**How it showed.** Of 2 GOLD, an asset with no decimals, 1 arrived.

**Cause.** Both clients rounded the default limit up to a whole unit.

**Fix.** They round it down. A provider still rounds its own fee up, since that is its price, and the seller's limit decides whether to take it.

**Tests.** `TestAFastExitCostsAtMostAHundredthHoweverFewItsUnits` and `sdk/test/limits.test.js`.

**Cost.** A sale of under 100 units needs `--max-cost`, or its like in a client.
