# Bug 2622: a flood kept out the deposit that would cover a shortfall

**Found by** the tester of the fix of [bug 2524](bug-2524-nothing-could-cover-a-shortfall.md), with `no-cover.sh`. On an hourly chain under contract 0, deposits of a cent used up the room, and a valid withdrawal stayed unpaid. 3fddd8af has this too.

**Cause.** Only a deposit covers a shortfall there, and no room is made until one has. Transfers and withdrawals could use it up as well. The [kept place](bug-2441-a-full-guard-stopped-a-repair.md) was no help, since it lies in the reserve that only withdrawals may use.

**Fix.** On such a chain the leader also keeps room for one deposit, and gives it only to one that covers the whole shortfall. No smaller one passes the shut gate.

**Cost.** Under a custom guest, a full epoch there holds one block's reserve fewer of withdrawals. They wait for the next epoch.

**Open.** The shortfall counts only the pages that have been proved. A deposit that covers those can take the room before the rest are, and room that went under an earlier release stays gone. The rules then take no cover at all. `TestADepositCoversAShortfallThoughItsRoomHasGone` shows the second.

**Test.** `TestNoFloodKeepsOutTheDepositThatCoversAShortfall`. The script exits 0.
