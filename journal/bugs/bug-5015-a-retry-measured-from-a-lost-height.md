# 5015: Go's `Retrying` paid an invoice twice after a restore

**Found by** a model's test of the clients.

**How it showed.** A restore lost a stored try, another machine paid the invoice again, and the ledger forgot that. `fresh.Retrying(stored)` then paid it once more.

**Cause.** The span was measured from the stored expiry, a height of the lost history. Both clients had the same fault if the stored order was simply sent again,
and TypeScript kept the cursor of the farthest try, which need not be the lost one.

**Fix.** A retry keeps the cursor of its payment's first try. Before it signs, each client asks `History` about that, and spans every block since the restore.
It does the same for any named order that is older than a move's lifetime. `Spanning` is the bare arithmetic, for the commands, which have placed their tries already.

**Tests.** `TestARetryOfATryThatARestoreLostSpansEveryBlockSinceTheRestore`, and its like in `sdk/test/places.test.js`.

**Cost.** One call of `History` for a retry or an old order, and none for a first try.
