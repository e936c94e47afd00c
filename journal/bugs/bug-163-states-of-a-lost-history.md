# Bug 163: replicas kept the states of a lost history

**How it showed.** A tester of the operator's tools found it, on real processes. After an accepted loss, an old disk was put back, and waited behind its gate. Three other replicas restarted meanwhile.
They deleted the ledger's recorded state, and would store no later one, so withdrawals stopped. All said `ready`. A replica that started after the old disk had gone caught it from them.
A tester of the game found it too, and went on to wipe the validator. It could fetch no state, and **a lie took half of the escrow.**
While the old disk was in, `safe-to-stop` also refused every replica, since none had reached that disk's height.

**The cause.** A starting replica asks its peers which states to keep, since its own ledger may be behind. It believed the highest epoch that any named until its own ledger reached that epoch, which here it never could.

**The fix.** What the peers said counts only until the replica has passed a barrier, after which its own ledger knows all that is true. Nothing is deleted before a barrier, and now the first state is not dropped before one either.
`safe-to-stop` takes no height from a replica behind its gate, unless all are.

**The tests.** `TestWhatThePeersKeepCountsOnlyUntilABarrierHasPassed` and `tools/repro/old-disk-and-states.sh` failed before the fix. `TestTheBlocksOfALostHistoryAreNotAwaited` is the advice's decision alone.
`TestNoStateIsDeletedUntilABarrierHasPassed` had used the peers' list in place of a ledger. It now has a ledger that names the state, and expects the same.

**What it cost.** The first state stays in memory until the first barrier.

**What was not taken.** The peers could name their era, so that a lost history is never believed. That changes their protocol, and would mislead during an upgrade.
So an emptied replica that starts beside an old disk may fetch the wrong state first, and the right one just after its gate opens. It reports `lost` until it has that, and `safe-to-stop` waits.
