# 5035: on a chain that had pruned, the example exchange never credited a deposit

**Found by** a model's test of the clients.

**How it showed.** The log named a gap, and starting again with `-since` changed nothing.

**Cause.** The shared address's feed began at block 0, and that cursor was saved before any page had been read. `-since` is read only while the books have no cursor.

**Fix.** An address that has no account starts at the newest block. A start that meets a gap is not kept, also in books that are stuck already, and the log names the flag. The README's line gives it.

**Tests.** `TestANewSharedAddressNeedsNoHeightOnAnOldChain` and `TestAUsedSharedAddressIsReadOnceSinceNamesAKeptBlock`.

**Cost.** None.
