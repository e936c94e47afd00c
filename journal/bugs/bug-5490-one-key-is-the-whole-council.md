# Bug 5490: a chain for real money begins with one key as its whole council (open)

**Found by** a model's reading of the warnings in the documents.

**How it shows.** On a chain that `kestrel init` laid out for real money, the authority's key alone announces that a stranger becomes the council. It could as well announce a guest that takes every balance. Users then have the week of notice to leave.

**The cause.** The genesis names no council, so the first is the authority's key. Only a sentence in SECURITY.md asks the operator to replace it, and that takes a notice too.

**The fix to try.** Have `init` for real money ask for a council and a quorum.

**The marked test** is `TestOneKeyCannotTakeOverANewChainForRealMoney`, on real processes. It ends once the ledger has taken the announcement, and does not wait out the notice.
