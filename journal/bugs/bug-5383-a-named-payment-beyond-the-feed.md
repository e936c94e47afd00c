# Bug 5383: the page does not warn of a named payment that many events have followed

**Who found it.** A model's reading, while it mended bug 5381. It is open.

**How it shows.** $300 is paid with `--reference rent`, and 100 other events follow. The same payment, typed into the wallet page, is made with no warning.

**The cause.** The ledger finds a move by its reference or its id, and not by what it asks for. The page cannot guess a name, so it reads one page of the feed.

**What would fix it.** An index of moves by sender and intent on the ledger. Reading 30 days of a busy account's feed before each payment would keep its owner from paying.

**Test.** `TestTheWalletAsksAboutANamedPaymentThatManyEventsHaveFollowed`, which is marked.
