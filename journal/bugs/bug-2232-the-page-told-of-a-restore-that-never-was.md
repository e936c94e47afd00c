# Bug 2232: the page told of a restore that never was

**Found by** the tester of the pages' fixes. The fixes of bugs 2021 and 2068 made it.

**How it showed.** One tab said that a withdrawal was not made. Another woke and renewed it, and the row then spoke of a restore (`false-restore-from-two-tabs.sh`).

**Cause.** The new order was merged into an expired entry, and only a restore should give such an entry an expiry in the future.

**Fix.** The store drops a renewal unless the entry is still being sent.

**Test.** One in `sdk/test/wallet.test.js` failed before.
