# Bug 2175: `recover` went on from a copy without the recorded state

**Found by** the tester of the operator's tools, with `restore-cut-short.sh`.

**Seen.** The restored copy lacked one file of `states/`. `recover` exited 0, withdrawals were saved, and none was paid.

**Cause.** A replica told `recover` only of its log.

**Fix.** It also says whether it lacks the recorded state, and `recover` signs nothing unless one of the furthest has it. `--without-state` is for when only a validator does.

**Cost.** It waits up to a quarter of its timeout for replicas that are still reading their states.

**Test.** `TestARecoveryNeedsTheRecordedState`.

## Blocks

The tester of that fix restored a copy without its blocks (`restore-lacks-blocks.sh`). `recover` signed, and the ledger did not go on, since the other replicas take a snapshot only with the blocks since the recorded state.

Each replica now says which of those it lacks, and `recover` signs nothing unless each is on some replica. On real processes it refused such a copy, and went on once another replica had the whole backup.
`--without-state` overrides that only if a majority is as far as the best, and so needs no copy. `TestARecoveryNeedsTheBlocksSinceTheRecordedState` failed before.
