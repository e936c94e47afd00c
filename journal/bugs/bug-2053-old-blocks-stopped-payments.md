# Bug 2053: one replica's old blocks stopped every payment

**Found by** the tester of the ledger, with `old-blocks-stop-payments.sh`.

**Seen.** Four replicas had pruned, and then fetched eight old blocks from the fifth. All five refused every new reference.

**Cause.** A gap shortened a replica's history only if it came first. With any block below it, the replica claimed its whole retention, and could not search that.

**Fix.** The history also begins after any gap that was pruned on purpose. The note `floor` says which those are, so it no longer rises over a gap that is a loss. A refilled replica has no note, and takes one once its gaps lie beyond the majority's memory.
To count from the newest gap of any kind would be simpler, but a file that all had lost would then let its references pay again in silence. Such a loss still stops new references. The refusal now says why, and `ReferencesBlocked` pages.

**Cost.** None known. The note's format is the same.

**Test.** `TestOldBlocksThatComeBackStopNoPayment`.
