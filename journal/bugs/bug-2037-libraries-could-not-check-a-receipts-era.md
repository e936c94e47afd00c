# Bug 2037: the libraries could not check a receipt's era

**Found by** the design review.

**How it showed.** `kestrel verify --roster` refused the receipt of a payment that a restore had lost. `receipt.Verify` passed it, and had no way to be told of the restore. `ConfirmExpired` took a receipt of any era, which is part of bug 2021.

**Cause.** The comparison of eras was in the command.

**Fix.** It is `receipt.VerifyAgainst`, which the command now calls. A client gathers no receipt whose era is below the highest that a status has shown it.

**What is left.** With no recent receipt and no network, nothing can know of a later restore. So row W1a of `known.py`, which gives none, still shows.

**Tests.** `TestAnExpiryIsNotConfirmedByAReceiptOfAnEarlierEra`, and `TestARecentReceiptRefusesAnEarlierEraAndReplacedKeys` for the new call.

**TypeScript** has `verifyReceiptAgainst`, and gathers no receipt of an earlier era (`sdk/test/restore.test.js`).
