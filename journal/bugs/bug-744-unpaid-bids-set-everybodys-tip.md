# Bug 744: bids that were never paid set everybody's tip

**How it showed.** By reading the fix of [bug 513](bug-513-room-that-the-blocks-do-not-show.md), and then on a real ledger and pool. While an epoch is overdue, calls can use up the room for transfers. At the reference constants that should take about $41 in fees.
Then 300 transfers that bid 99 cents made `slot` $1. None could be taken, and their sender could let them expire. Blocks were empty, and payments and withdrawals got in with no tip. But each client would have tipped its limit, which is $1 by default.

**The cause.** The bids that wait in one queue went into the one rate that every move follows.

| option | result |
|---|---|
| Count only bids that were paid | Bug 513 comes back. |
| Count only bids that expire late | A bid can also be voided by a rival with its reference, and the end of a dispute is the liar's to choose. |
| **A rate for each of the inbox's two queues** | Chosen. `slot` again follows only paid bids, so a client of an earlier release is safe too. A withdrawal also meets `withdrawal_slot`, and a transfer or a deposit `transfer_slot`. |

The rates in a log's entry now take 41 bytes.

**What is left.** Unpaid bids still raise the tips of the moves that wait behind them for the same room, and likewise for calls. Those must outbid them to go first, so the rate is true, though the bids may lapse. The README states that as a limit.

**The tests.** `TestBidsThatAreNeverPaidDoNotRaiseTheRateOfMovesThatHaveRoom` failed before. `TestTheRateWhileAnOverdueEpochHasNoRoom` and `TestBidsThatComeAfterTheRoomHasGoneSetTheRate` keep their bids and their figure of 51,
and now read the withdrawals' rate. `TestABidThatBeatNobodyDoesNotSetTheRate` also checks the two new rates, and so do the clients' shared vectors.
