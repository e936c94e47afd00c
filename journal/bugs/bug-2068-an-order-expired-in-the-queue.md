# Bug 2068: a withdrawal's order expired in the queue

**Found by** a reading of the known issues. Beyond the steady rate a withdrawal can wait for 10 minutes, and its order lasts for three.

**How it showed.** We held moves in a proxy that said that blocks were crowded, on a chain with short orders. `kestrel withdraw` exited 1, `payout` gave up at its timeout, and `Client.Send` ended with `expired`. We did not run a real rush.

**Cause.** Only `SendOnce` and `Payout` signed again.

**Fix.** The command signs an expired withdrawal again under its reference. `Send` orders another once a majority has signed that the last expired. `payout` waits for as long as the ledger says that it is crowded, as a single command does.
None goes on past a rise of the fee. `SendOrder` and a printed request still end with `expired`: their caller holds the id, and relies on it being final.

**Cost.** `payout` no longer ends by itself while blocks are crowded.

**Test.** `TestAWithdrawalThatWaitsForLongerThanItsOrderLastsIsSavedOnce` failed in all three ways before.

**TypeScript and the page.** `send` orders a withdrawal again after a proven expiry. The page does so if it has been in touch with the ledger since before the expiry ([bug 2230](bug-2230-an-offline-page-renewed-a-withdrawal.md)); one that it finds expired on opening is "not made" (`TestTheWalletOrdersAWithdrawalAgainThatWaitsBeyondItsExpiry`).
