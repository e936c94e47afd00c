# Bug 45: `init` and the runbook each left a replica that could not start

**How it showed.** `kestrel init --set block_moves=100000` founded a chain, and every replica then exited, since its log carries at most 53,318 moves in a block. A chain's constants cannot be changed.
And a replica that was moved as "Replace a replica" says exited for want of `tls.crt`.

**The cause.** Only the replica checked that a block fits its log. The runbook's list of files was older than the public port's TLS.

**The fix.** `init` makes the same check before it writes anything. The runbook names every file.

**The tests.** `TestNoChainIsFoundedWhoseBlocksNoReplicaCouldCarry`, and `TestTheRunbookMovesEveryFileThatAReplacedReplicaNeeds`, which holds the runbook's step to the settings that `init` writes.

**What it cost.** Nothing.

**The attack on the fix.** "The first start", "Replace a replica" and "Backup and restore" were followed on real processes, with TLS and host names. The replaced replica started. But the runbook's `kestrel safe-to-stop`
named no authority, and said only "no replica answers". The runbook now sets `KESTREL_CA`, and the command gives the reason.
