# Bug 27: `kestrel unbond` missed its order when it was run again

**How it showed.** After a lost answer it said "holds no seat". After a new bond it found the old order, succeeded, and did nothing.

**The cause.** It looked for an order with the amount of the present stake.

**The fix.** An order for the whole stake is marked as such in its file's name, and is found by that. If it was made and there is a stake again, a new order takes its place.
`kestrel playing-key` had the second fault too, once another key had been named in between.

**The test.** `TestAnUnbondThatIsRunAgainFindsItsOrder` and `TestACommandThatAsksForAStateIsNotAnsweredByAMoveThatWasUndone`.

**What it cost.** Nothing.

**What failed.** Taking any kept order to unstake would finish one for a part of the stake, and report success.

**The attack on the fix.** Only read, for a retry after a new bond, a part of the stake, and another playing key. Nothing was found.
On real processes, `kestrel unbond` was retried under `timeout` with random limits, with a new bond after each success. That found [bug 187](bug-187-an-order-with-a-second-name.md), which is not in this fix. After its fix, 25 rounds each ended with no stake and no "holds no seat".
