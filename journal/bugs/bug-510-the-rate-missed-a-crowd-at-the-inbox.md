# Bug 510: the rate was 0 while a crowd waited for the inbox

**How it showed.** A tester of the clients found it, on real processes with a short trace. While transfers bid 50 cents for the epoch's room, the rate was 0, and `kestrel deposit` never tipped. The rate was also 0 at the block that closed an epoch, though withdrawals that bid 50 cents still waited.

**The cause.** Every block was compared with one figure, the open epoch's room for withdrawals. Transfers and deposits have less room than that, and a block from before a close had another epoch's.

**The fix.** The rates ask the ledger for the room for transfers too, and a block that may have run out of it gives the rate that outbids its lowest transfer or deposit. A block of a closed epoch is compared with what that epoch had left. No rule or format changed.

**The tests.** `TestTheRateOutbidsTransfersThatWaitForRoomInTheInbox` and `TestTheCloseOfAnEpochDoesNotHideThoseWhoWaitedForItsRoom` failed before the fix. The tester's three cases pass with it.

**What it cost.** There is one rate for all moves, so payments and withdrawals are quoted the transfers' rate while those are short of room. A full epoch's rate lasts for up to eight blocks of the next. [Bug 513](bug-513-room-that-the-blocks-do-not-show.md) is what remains.

**What failed.** The first test at first asked for the very next block. Now and then withdrawals take a whole block's reserve, and the rules then let no transfer into the next. It now asks for the first block that has room for one.
