# Why a validator took an epoch that it had executed on the ledger's word

In the failed runs of [bug 1503](bugs/bug-1503-a-test-let-the-inboxes-through.md), a simulated validator executed epochs 1 to 40, and yet logged that it took 39 on the ledger's word.

**Reproduced** with the test as it was, and a line in the log for each machine that a run hands on. Every run that failed had handed on epochs 1 to 39.

**Cause.** A recovery hashes only the end that it needs, here that of 40, so that it can defend in time. That end was the ledger's. But it shows nothing of the earlier ones, since the next epoch overwrites a false payout.
So a check executes them again, and fetches their messages again. The test had pruned them by then. The runs that passed took epoch 40 on trust, since they fetched its state.

**Verdict.** The statement is true, and is what the runbook says of pruned epochs. It needs pruning in the seconds between a recovery and its check. The product is unchanged.

**Test.** None had this way to `trusted_epoch`. `TestSaysThatItTookReplayedEpochsOnTrustIfTheyArePrunedBeforeItsCheck` makes it in every run, and requires 0 if nothing is pruned.
