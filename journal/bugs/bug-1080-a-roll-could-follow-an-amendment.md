# Bug 1080: a roll could follow an amendment

The protocol says that a roll can only be a block's first entry. The ledger tested that by counting the slots that were used, and an amendment or a piece takes none.
No leader builds such a block, and no money was at risk. But a second implementation would have refused a block that this one took.

`TestTheModelAndTheLedgerTakeTheSameAmendments` found it. `checkRoll` now looks for an amendment too.
