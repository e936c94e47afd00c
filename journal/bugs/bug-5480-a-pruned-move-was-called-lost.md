# 5480: TypeScript called a pruned move lost in a restore

**Found by** a model's test of the fix of bug 5013.

**How it showed.** `client.verdict` of a stored message threw `Restored` once the replicas had pruned its block, on a chain that was never restored. A program that believes this takes back a credit, or pays again.

**Cause.** The client took every `Pruned` from its look at the move for a loss.

**Fix.** It is a loss only if the ledger keeps every block of the message's epoch. Otherwise the error is `Pruned`, as a watcher's is.

**Test.** `sdk/test/places.test.js`.

**Cost.** Up to two more calls, on that path alone. `727021fe` gave the verdict, which now takes a message [without its `move`](../a-verdict-names-its-move.md#what-it-costs).
