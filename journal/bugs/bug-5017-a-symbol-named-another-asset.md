# 5017: after a restore, a symbol could name another asset

**Found by** a model's reading, and then shown on a real chain.

**How it showed.** A restore lost the listing of GBP and a payment of 5.00 GBP. The council listed another GBP with no decimals, and the same command paid 5 of that.

**Cause.** The command looked the symbol up afresh, and took its stored try for one with another move, which a name may have.

**Fix.** A named command that gives a symbol stops if it has stored a try in an asset that the ledger no longer lists. Given the id, it pays.

**Test.** `TestANamedPaymentIsNotMadeInTheAssetThatARestoreGaveItsSymbol`.

**Cost.** One call to the ledger, and only for a stored try in another asset than the command's.

**Still open.** A machine that stored nothing cannot know what the symbol meant, and `payout` does not make this check. `TestNoRetryPaysInTheAssetThatARestoreGaveItsSymbol` is marked, and shows both on a real chain.
The same reading found [bug 5493](bug-5493-a-resent-call-pays-a-stranger.md), of an index in a call's data, and [bug 5494](bug-5494-a-restore-loses-an-issuers-stop.md), of an issuer's stop.
