# Bug 2033: forgetting a key put off its moves, and later sent them unasked

**Who found it.** The tester of the pages.

**How it showed.** A payment was signed in an outage, and the key forgotten. The dialog said that it would go on. It did not, so the user paid from elsewhere. When the key came back, the page sent the first one too.

**The cause.** Entries stayed in the state `sending` with no key to send them. Other tabs noticed that the key was gone only between two answers of the ledger.

**The fix.** Loading a key holds back each of its entries that was being sent, until the user presses its button. Doing that on forgetting would have missed the entries that older pages have left. The dialog says what happens, and every tab follows the stored key whether or not the ledger answers.

**The cost.** None, besides that button.

**The tests.** `TestTheWalletSendsNothingUnaskedThatForgettingItsKeyStopped` and `TestTheWalletForgetsItsKeyInEveryTabThoughTheLedgerIsSilent` failed before.
