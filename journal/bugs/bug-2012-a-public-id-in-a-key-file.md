# Bug 2012: the wallet page took a public id for a key, with no question

**Who found it.** The tester who checked the record against the promises.

**How it showed.** A file that held a move's id loaded as a key at once, if a thief had opened its account. Whatever was then paid to it was his.

**The cause.** The page took an open account as vouching for a file, though anyone can open one.

**The fix.** Every key that is loaded gets the question, with its address. Asking the ledger whether the digits are an id would send it a secret, and going by the file's name or last byte would be a guess. Neither was built.

**The cost.** One more click for each key that is loaded.

**The tests.** `TestTheWalletAsksBeforeItTakesAFileThatHoldsAPublicId` failed before. Row S6 of `known.py` now exits 0.
