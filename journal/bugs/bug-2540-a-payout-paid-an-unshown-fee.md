# Bug 2540: a payout paid a fee that it had not shown

**Found by** the tester of the clients, with `payout-pays-unshown-fee.sh`.

**How it showed.** The fee rose while "Sign them?" waited. 500 rows cost $499, and not $4.99.

**Cause.** The question had one status, and `Payout` took the fee from a later one.

**Fix.** The command calls `PayoutAtFee` with the fee that it showed. It then sends nothing, calls the rows `unknown`, and says to run it again.

**Test.** `TestWhatChangesDuringAQuestionStopsTheCommand`. The script failed before, and passes.
