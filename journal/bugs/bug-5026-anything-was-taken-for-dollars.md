# 5026: in plain JavaScript, `sumOf` turned 0.5 WETH into $500,000

**Found by** a model's test of the clients.

**How it showed.** Given what `client.asset` returns, an id or a symbol in place of the denomination, `sumOf` made a move in cents.

**Cause.** It took whatever had no `id` for dollars. So did `parseAmount`, `formatAmount` and `plainAmount`. A query took an asset of `null` for dollars, and `gatherAlarms`, given a denomination, left out that asset's alarms.

**Fix.** `assetId` is the one place that reads such an argument. Only `undefined` and the denomination of dollars mean dollars, and anything that is no denomination is a `TypeError`. The queries and `gatherAlarms` throw too.
Moves were checked already, and Go's types allow no such slip.

**Test.** `sdk/test/limits.test.js`.

**Cost.** A program that passes `null` for dollars must pass `undefined`.
