# Bug 425: a payment hid what was bid for room in the inbox

**How it showed.** A tester of the game found it, on real processes with a short trace. Withdrawals bid 50 cents for the epoch's last room, while blocks had slots to spare. One payment with no tip brought the rate to 1 cent, and a withdrawal at that rate expired.

**The cause** is that of [bug 165](bug-165-a-free-rekey-hid-the-rate.md). The rate went by the lowest bid in a block, even if that move had not competed for what was scarce. A payment needs no room in the inbox.

**The fix.** A block now has one rate for its slots and one for the inbox. Each goes by only the moves that had to win that.

**The test.** `TestAPaymentDoesNotHideWhatIsBidForRoomInTheInbox` failed before the fix. The tester's script passes with it.

**What it cost.** While the inbox is short of room, a payment is quoted the withdrawals' rate, as it already was when no cheaper move hid that.
