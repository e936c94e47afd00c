# Bug 5054: full blocks delayed every payout

**How it showed.** In a model's test at 28,000 moves a second, each epoch was confirmed on time and paid a block later.

**The cause.** Early pages come last in a block, and users had taken every slot. The pages of an appendix met the same on a chain with small blocks.

**The fix.** Their slots and bytes are [set aside](../a-blocks-budget.md#the-budget) before users are served.

**The test.** `TestAFullBlockPaysTheEpochThatItSettles` fails both ways if nothing is set aside. On real processes, 5 of 5 withdrawals in full blocks were paid by the block that confirmed them.

**The cost.** If a settlement or an offer fails, the slots of its pages stay empty in that block. That is one for each 128 withdrawals.
