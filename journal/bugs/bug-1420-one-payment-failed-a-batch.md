# Bug 1420: on short disks, one payment failed a gateway's whole batch

**Seen.** The disks had room only for [free withdrawals](../disks-that-fill.md). A batch held two of those, a payment that was saved before, and two moves that were not free. The call was answered `unavailable`.
The client sends such a batch again as it is, so any user of a gateway could keep its others from leaving, for nothing.

**Fix.** Each envelope that has no room is answered `busy`, as when the pool is full. Both clients already send those again. If no envelope has room, the call still fails and says why.

**Test.** `TestAMoveThatHasNoRoomRefusesOnlyItselfInABatch` failed before.
