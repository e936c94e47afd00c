# Bug 2059: calls behind a portal, and payments after a long restore, could not end

**Found by** the tester who replayed the known issues. Bugs 611 and 722 had left both.

**A portal that answers 200** was taken for a replica that was down, and asked for as long as the caller allowed. Only HTTP 4xx counted as a gateway's.
`client/testdata/errors.json` now says for both clients which answers end a call. It adds a 200 that is not the API's, other 2xx, redirects to a page, 501 and 511. A certificate that is not trusted ends it too.
As before, the call ends only once every address has answered so. The cost is that a client no longer waits for someone to log in, or to renew every replica's certificate.

**After a restore that lost more than the retention,** a lost payment could not be made again. Its order's expiry was taken for a height of the new history, so the retry's span passed the ledger's memory.
That order names a block that is gone, and is void. [The try now counts from the restore](../one-meaning-of-a-name.md), and the payment is made at once.

**Tests.** These failed before: `TestAnErrorThatCannotPassEndsTheCall`, `TestACertificateThatIsNotTrustedEndsTheCall` and `TestWhatAMachineKeptIsDatedByTheRestoreThatLostIt`.

**TypeScript.** `sdk/test/errors.test.js` runs the table. The page names a portal, and goes on after it (`TestTheWalletNamesAPortalAndGoesOnAfterIt`). A browser hides a foreign answer without CORS headers, and a bad certificate, so there those still look like an outage.
