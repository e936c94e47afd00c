# Bug 5045: the pages hid a holder's euros, and a payment of them

**Who found it.** A model's test of both pages, in a browser.

**How it showed.** An account that held 80 EUR, found by its number, showed $0.00 and "Nothing has touched it". While the ledger was silent, `/wallet?asset=EUR` showed neither the payment under way nor the button that saves the key.

**The causes.** A search by number asked for one account, and one by address for all of its key's. The wallet drew nothing until the ledger had told it of the asset.

**The fix.** Both searches give the same page. The key's buttons no longer depend on the ledger, and the stored moves are drawn before it is asked. An asset that is not listed leaves both in sight, with a link to dollars.

**Tests.** `TestBothPagesShowAHolderOfOnlyEurosWhatTheyHold` and `TestTheEuroPageShowsAPaymentUnderWayWhileTheLedgerIsSilent`.

**What it cost.** One more query for a search by number.
