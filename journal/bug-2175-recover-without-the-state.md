# Bug 2175: `recover` went on from a copy without the recorded state

**Found by** the tester of the operator's tools, with `restore-cut-short.sh`.

**Seen.** The restored copy lacked one file of `states/`. `recover` exited 0, withdrawals were saved, and none was paid.

**Cause.** A replica told `recover` only of its log.

**Fix.** It also says whether it lacks the recorded state, and `recover` signs nothing unless one of the furthest has it. `--without-state` is for when only a validator does.

**Cost.** It waits up to a quarter of its timeout for replicas that are still reading their states. Missing blocks are not checked for. In the tester's one run those made `recover` time out, with advice that did not fit.

**Test.** `TestARecoveryNeedsTheRecordedState`.

**Open for blocks.** The tester of this fix restored a copy without its blocks (`restore-lacks-blocks.sh`). `recover` signed, and the ledger did not go on, even with the whole backup on another replica. `TestARecoveryNeedsTheBlocksSinceTheRecordedState` shows it. No fix was tried.
