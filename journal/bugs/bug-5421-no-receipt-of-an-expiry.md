# Bug 5421: with mixed retentions and one replica down, no expiry had a receipt

**Who found it.** A model's test of the fix of [bug 5020](bug-5020-a-peers-old-retention.md), which caused it. No release had it.

**How it showed.** Two replicas kept everything, and one of the other three was dead. Only the two signed that an order had expired.

**The cause.** A replica that keeps little may join such a receipt if it knows that it keeps less than the ledger remembers. With a peer unheard it could neither know that, nor finish its own search.

**The fix.** It need not know. One that only adds its word searches its own history, whatever the others keep. Every majority has a member whose history is all of the ledger's memory.

**The test.** `TestAMajoritySignsAnExpiryThoughOneThatKeepsLittleIsDown`. It cost nothing.
