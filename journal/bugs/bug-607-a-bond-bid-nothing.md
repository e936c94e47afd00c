# Bug 607: a bond that came from unbonding bid nothing

**How it showed.** An owner had $100 on the ledger and $99,999.99 unbonding, and ran `kestrel bond` while the going rate was 3 cents. It tipped nothing, and expired after 102 blocks.

**The cause.** The clients limit a tip to the balance less the move's cost, and counted the whole stake as a cost. The ledger takes a stake from what is unbonding first.
An unstake had the same slip the other way: its fee and tip come out of what leaves, but an owner with an empty balance bid nothing.

**The fix.** Both clients add what the stake pays to the funds, as the ledger does. The same bond now tips 3 cents, and is saved in the next block.

**The tests.** `TestABidCountsTheStakeThatPaysForItsMove` failed in six of its eight cases before. The vectors of bids now have money that is unbonding, and hold the TypeScript client to the same choices.

**`kestrel unbond 0.01` also gave up the seat without saying so,** since a stake of less than a bond holds none. The command now warns of that, and asks at a terminal.
A script must leave the amount out, name the whole stake, or pass `--force`. The test is `TestAnUnbondThatGivesUpTheSeatSaysSoAndAsks`.
