# Bug 1380: a tip of one cent held back an exodus

**Seen.** With 20,000 free withdrawals waiting beside one payment that tipped a cent, a new chain's block took 2,293 of them. Three million users would need 44 minutes, and not five. No attacker is needed, since in a real exodus someone tips. Nobody does in `scenarios/exodus.toml`.

**Cause.** While anyone tips, free withdrawals got an eighth of the steps that a block releases. That was meant for shrunken traces, and was more than a block of 2,048 on any other. Then [blocks grew](../exodus-constants.md).

**Fix.** The limit holds only where an epoch of withdrawals could take over an eighth of the trace. Bidders keep their half of the slots.

**What it costs.** Above 18,350 withdrawals a block, the bucket of steps no longer refills, so a large call waits until they slow down. Paid withdrawals already did that.

**Test.** `TestATipDoesNotHoldBackAnExodus` failed before.
