# Bug 5046: a provider's `Book` gave figures that its account never had

**Who found it.** A model's record of clients' requests, in nearly every run.

**How it showed.** After a sale that was repaid in its own block, `Book` showed the price as still owed. Under faults it was many blocks off, and once it gave a balance of 0 at a real height.

**The cause.** It gave the height that the provider had executed, beside a running estimate. That estimate begins at a replica's last answer, of another height, and counts purchases but no repayments. Before the first answer it is 0.

**The fix.** `Book` and the metrics give the replica's own figures, and the height of that answer, which is 0 until there is one. The estimate stays for prices, where erring low is safe.
Counting repayments too was the other way. It would have left out payments to the account, and whatever was bought before a restart.

**The test.** `TestABookGivesOnlyFiguresThatTheLedgerHasGiven`.

**What it cost.** `height` no longer says how far the provider has executed. Its `Watcher/Status` does.
