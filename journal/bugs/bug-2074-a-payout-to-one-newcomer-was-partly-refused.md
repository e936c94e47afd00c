# Bug 2074: a payout to one new recipient was partly refused

**Found by** the tester of the clients and connectors.

**How it showed.** Of ten rows to one new address, six were refused as `no_funds`, with $3.97 left for fees of $1.10.

**Cause.** The check counted the account's price once. The pool sets it aside for each waiting move that may open the account.

**Fix.** `Client.Payout` sends one row for each new recipient first, and the others once that has its result. They wait a block longer.

**Test.** `TestAPayoutPaysForANewRecipientsAccountOnce` failed before.

**TypeScript** does the same (`sdk/test/orders.test.js`).
