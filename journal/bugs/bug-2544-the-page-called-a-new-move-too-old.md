# Bug 2544: the wallet page called a new move too old, and it was paid twice

**Found by** the tester of the clients, with `page-calls-new-move-too-old.sh`.

**How it showed.** For 2 s the browser reached only two replicas that keep less. The page said for good that a refused payment could no longer be made. Its user made another, and a late copy of the first was paid too.

**Cause.** The page took any `Pruned` to mean that the order is old. Its audit likewise took it to mean that a saved move stands.

**Fix.** An order is forgotten only if the status shows it to be older than the ledger's memory. Otherwise both ask again.

**Elsewhere,** by reading. The libraries pass the error on, and the command calls only an order with no reference forgotten, and stores nothing. The example exchange takes a pruned move to stand after a restore. That needs a move older than the shortest retention, and was left.

**Test.** Two in `sdk/test/wallet.test.js` failed before, and so did the script, which now pays once.
