# Bug 161: a feed that was paged newest first ended early

**How it showed.** A tester of the ledger found it, on real processes with no fault. Two replicas kept every block, and three pruned. A reader who took a cursor from one of the first to one of the others was told that there were no more events.
He was also given a cursor 276 blocks newer than his own, with which seven events were listed twice.

**The cause.** A cursor was compared with the floor only when the oldest event came first.

**The fix.** It is compared in both directions. A cursor below the floor fails with `out_of_range`, as the schema says, and clients then ask a replica that keeps more.

**The test.** `TestACursorLeavesOutWhatItHasPassedAndNothingElse` failed before the fix. The tester's script passes with it.

**What it cost.** A page of the wallet's history that has been pruned while it was open is no longer shown as empty. It is not refreshed.
