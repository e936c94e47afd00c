# Bug 513: the rate misses a wait for room that the last blocks do not show

**This bug is open.** The author of [bug 510](bug-510-the-rate-missed-a-crowd-at-the-inbox.md)'s fix found it by reading, and its tests show it on a real ledger and pool.

**How it shows.** The rate is 0 while bids wait for the inbox in two cases. One is the block that closes an epoch whose steps calls helped to use up. The other is an epoch that has had no room at all for eight blocks, as one that is overdue may. No tip gets a message into that epoch, but the bids that wait go first in the next. A command that waits there gives up after its timeout, and can be run again. No money is lost. By reading, a client that still waits bids again once the crowd has filled a block or used up the new room.

**The cause.** The rates follow from the last committed blocks, so that every replica gives the same. A close records an epoch's messages and not its steps, and an empty block says nothing of who waits.

**What was tried.** Bug 510's fix counts a closed epoch's messages, which is exact only without calls. Recording the steps would change the format of blocks. Asking the pool would give [an answer that depends on whom you ask](rates.md). Neither was built.

**The tests.** `TestTheRateAtTheCloseOfAnEpochThatCallsHelpedToFill` and `TestTheRateWhileAnOverdueEpochHasNoRoom` are marked as expected to fail.
