# Bug 365: `kestrel unbond` succeeded and left a stake

**How it showed.** A tester of the clients found it, on real processes. `kestrel unbond` was refused during a game, and the owner then staked more. The same command later sent the old order, for the old amount, and succeeded.

**The cause.** The seat was looked at again only if an earlier run had saved the order.

**The fix.** It is also looked at once a resumed order is saved, and a second order takes what is left.

**The test** is `TestAnUnbondTakesWhatWasStakedSinceItsFirstTry`.

**What it cost.** One more call in that case, and one more fee if the stake has grown.
