# 5260: `balance` and `withdraw all` went by one watcher, though several were named

**Found by** a model's reading of the known issues.

**How it showed.** The first watcher to answer decided the sum, so one that lied could show a wrong balance, or have `withdraw all` leave money behind or overdraw.

**Cause.** The watchers were asked in turn, as spares, where verdicts ask them all.

**Fix.** Both commands ask them all at once, and fail if the answers still differ after five seconds. A later height excuses no difference, since a liar would name one.
A watcher that is down or behind is passed over, as bug 2545 asks, and one that is down is named. The account is then looked up again, in case a restore has given its index to another.

**Test.** `TestNoCommandGoesByOneWatchersBalanceOrByAnIndexThatIsLost`.

**Cost.** One more call to the ledger. A watcher that hangs delays either command by five seconds, and one that lies makes it fail.

**Left.** TypeScript's `balance`, and so the page, is still one watcher's word, as its documents say.

That part is open, and marked in `TestTypeScriptsBalanceIsNotOneWatchersWord`. A liar that is named first makes $1,000,000 read as 7 cents. The test calls the client, and does not open the page.
