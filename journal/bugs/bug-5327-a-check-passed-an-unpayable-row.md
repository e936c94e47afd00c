# 5327: TypeScript's `checkPayout` passed a row to an address that can have no account

**Found by** a model's test of the clients and examples of `727021fe`.

**How it showed.** The check passed two rows. `payout` then paid one, and the ledger refused the other as `unsafe_key`.

**Cause.** The port from Go left out the test for a key of small order.

**Fix.** It gives `unsafe_key` for such a recipient, as Go does.

**Test.** "the check of a payout refuses an address that can have no account", in `sdk/test/orders.test.js`, with all fourteen encodings.

**Cost.** One point is decoded for each row whose recipient has no account.
