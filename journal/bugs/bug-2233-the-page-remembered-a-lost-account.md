# Bug 2233: the page remembered an account that a restore had lost

**Found by** the tester of the pages' fixes. The fix of bug 2034 made it.

**How it showed.** A restore lost a payment and its recipient's account. The page offered to send it again for $0.01, where it cost $1.01, and each try was refused (`undone-retry-dead-end.sh`).

**Cause.** The page never asked again about an address that had had an account.

**Fix.** It asks after the recipient of every unmade entry at each block. That costs one query a block for each such recipient.

**Test.** `TestTheWalletPricesAnAccountAgainThatARestoreHasLost` failed before.
