# Bug 5044: pruning deleted the blocks of open debts

**Who found it.** A model's reading of the design, and another's test of the runbook on real processes.

**How it showed.** `kestrel status` called a withdrawal pruned while it was still owed. When the debt was paid, every account's feed jumped past that block, so no feed ever had the payout.

**The cause.** The floor came from five steps in a row, of which each took the last one's answer. The step for debts was asked about the block that the step for unpaid epochs had gone back to, where the debt had not yet arisen. `keep_from` overrode both.

**The fix.** `applied/prune.go` has each need state its first block, and one pure function takes the lowest. Unpaid epochs and debts are both asked of the retention's first block, and any later debt is of an epoch that was unpaid there.
`keep_from` is held back by the debts that outlast its block, also after they are paid, until the retention itself passes them.

| for `keep_from` | verdict |
|---|---|
| Hold it only while the ledger has the debt | The floor would jump in the block that pays it, and every feed with it. |
| Hold it whatever happens | It is the only way to give up a lost block. One inside a debt's span would then stop new references for as long as the debt lasts, and a retention more. |
| **Hold it, but never below a block that is lacking** | Chosen. |

At first any block that was lacking counted, which was [bug 5423](bug-5423-a-refill-passed-for-a-loss.md).

**The test.** `TestTheBlocksOfADebtOutlastTheRetention` has lags of one and three blocks, with `keep_from` on either side of the debt. Five of its six rows fail on `727021fe`, and the sixth is the control.

**What it cost.** While `keep_from` is held back, each block reads two more old blocks.
