# Bug 55: a limit had left the README

**How it showed.** The README no longer said that a free withdrawal can wait for an hour, though it still can. Only the protocol said so.

**The cause.** The line was lost in a rewrite of the README, and no test looked for it.

**The fix.** The line is back under "Limits". The wait itself is unchanged, and is within the bound that the protocol promises for free withdrawals.
No rule can end it. A block has only so many slots, and nothing tells a user who bids nothing from half a million hostile accounts that do the same. Some of them must go last.

**The test.** `TestTheReadmeSaysHowLongAFreeWithdrawalCanWait`.

**What it cost.** Nothing.
