# Bug 5037: `balance --json` and `payout --json` gave units that JavaScript rounds

**Found by** a model's test on real processes.

**How it showed.** A balance of 10,000,000,000,000,001 units was read as 10,000,000,000,000,000.

**Cause.** Four fields were bare numbers, and an asset may have 2^55 units. Every other command wrote units as strings.

**Fix.** `ledger_units`, `kestrel_units`, `unconfirmed_units` and a row's `units` are strings.

**Test.** `TestAPayoutNeverPaysOneCurrencyAsAnother`, and the test of balances beside it, in cmd/kestrel/assets_test.go.

**Cost.** A script that does sums with those fields must convert them.
