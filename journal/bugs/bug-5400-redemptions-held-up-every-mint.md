# 5400: the example issuer's burns could hold up every mint

**Found by** a model's reading of the examples. It was shown against a mock of the ledger, and not on a real chain.

**How it showed.** While the burns took a round's whole minute, nothing was minted. At 2 s a block, 30 tiny redemptions a minute would be enough.

**Cause.** A round sent all its burns, one to a block, before its first mint.

**Fix.** Burns and mints are sent side by side, each in an order that varies.

**Test.** `TestBurnsThatFillARoundHoldUpNoMint`.

**Cost.** Locks are no longer minted in the order of their ids. A new lock can still wait for the round to end, which takes a minute at most.
