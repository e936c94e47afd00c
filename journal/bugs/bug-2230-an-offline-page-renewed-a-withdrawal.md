# Bug 2230: a page that had been offline signed an expired withdrawal again

**Found by** the tester of the pages' fixes. The fix of bug 2068 made it.

**How it showed.** A browser went offline with a withdrawal unsaved. Long after its expiry, the user withdrew with the command. The browser came back, signed a new order unasked, and the recipient was paid twice (`offline-tab-renews.sh`).

**Cause.** The page decided that an order could be renewed before it sent it, and sending waits through any absence.

**Fix.** The page keeps the height since which it has heard the ledger with no gap of more than half a move's lifetime. It renews only an order that expired after that height.

**What failed.** We first allowed a gap of a quarter, for no good reason. That is 2.5 s on the tests' chain, and on an overloaded machine bug 2231's test ended with both withdrawals "not made". Half has a reason: a renewed order then ends within one lifetime of the last block that the page heard.

**Cost.** After an absence of about three minutes, the user must press a button.

**Test.** `TestTheWalletOrdersNoWithdrawalAgainThatExpiredWhileItWasOffline` failed before, with an absence of 45 blocks. It has 55 since the bound became 50.
