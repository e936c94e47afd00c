# Bug 2365: the wallet page called a fresh payment too old

**Found by** the tester of the clients, with `wallet-too-old.sh`.

**How it showed.** A payment expired. Long afterwards an equal one was not made, and was shown as too old to tell.

**Cause.** The page took it for a retry of the expired one, however old that was.

**Fix.** It gets a new reference if the equal one has expired and the ledger would refuse a retry. It costs nothing.

**Test.** `sdk/test/wallet.test.js`.
