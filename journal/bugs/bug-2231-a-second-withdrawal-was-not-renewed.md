# Bug 2231: the page did not renew a withdrawal that waited behind another

**Found by** the tester of the pages' fixes.

**How it showed.** Two withdrawals waited beyond their expiry in an open page. The second ended "not made" (`second-withdrawal-not-renewed.sh`).

**Cause.** The page renewed only an order that it had begun to send before its expiry, and the second was held until the first was saved.

**Fix.** That of [bug 2230](bug-2230-an-offline-page-renewed-a-withdrawal.md). What counts is that the page was in touch, and not that it was sending.

**Test.** `TestTheWalletOrdersAWithdrawalAgainThatExpiredBehindAnother` failed before.
