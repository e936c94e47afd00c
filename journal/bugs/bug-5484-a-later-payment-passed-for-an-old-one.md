# 5484: the page took a later payment for one that had expired long before

**Found by** a model's test of the fix of bug 5381.

**How it showed.** January's rent expired unpaid, and February's was paid once the ledger's memory had passed. The button beside January's then paid nothing, and its row vanished as if it were made.

**Cause.** Both had the same derived reference, so the ledger answered the retry with February's move.

**Fix.** A retry that is older than the ledger's memory is not sent, and becomes "too old to tell", as the ledger's refusal made it before. The check after a reload gives an expired entry no move that is another entry's.

**Test.** `TestTheWalletTakesNoLaterPaymentForOneThatExpiredLongAgo`.

**Cost.** Nothing.
