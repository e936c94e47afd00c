# Bug 2021: what a client kept outlived its history

**Who found it.** The tester of the clients, and the design review.

**How it showed.** After a restore, TypeScript's `client.feed` gave an overdraft of $1,000,000 as received. The wallet page never said that a saved payment was lost, and `confirmExpired` took a receipt of any era.

**The cause.** Verdicts were kept by epoch and number, and the page's state by height. A restore uses all three again.

**The fix.**

- A verdict is kept by its move's id, height and block time.
- The page reads its balances and history again whenever the newest block's hash changes, and not only when the height rises.
- `sdk/wallet/audit.ts` takes a cursor, and then looks up each saved or expired entry that the ledger still remembers. It does so again if `History` calls the cursor undone. A lost move is shown as "undone", and only its button sends it again.
- A receipt that is gathered must be of the status's era, or a later one.
- A client that is told of a restore, by a feed or by `History`, takes the lower ledger's answers from then on.
- The explorer's page drops a finished game when the era changes or the ledger is silent. No test covers this one.

We thought of storing a cursor with each entry. The entries that users have already have none, so the look-up was needed anyway.

**The cost.** An open page asks `History` every 2 s. When it loads, it makes one query for each of its moves that the ledger remembers. The page cannot tell of a lost move if it stays closed for longer than that memory.

**The tests.** `sdk/test/restore.test.js` and `TestTheWalletTellsOfAPaymentThatARestoreHasLost` failed before. `stale-verdict-after-restore.sh` now exits 0.
