# Bug 2055: users are promised a time while the clock is stopped

**Found by** the tester who checked the record, with `stopped-clock-not-told.py`.

**How it showed.** With the beacon down and one seat absent, a withdrawal was still "expected" after 40 blocks with no tick. With no seat absent, a confirmed one was blamed on the validators.

**Cause.** The count of withheld ticks skipped each block that had any entry of the game, on the guess that its lane had been full. A roll is such an entry, and every block has one while a seat is absent.

**Fix.** It now adds up the lane, and skips a block only if that was full. An unpaid page is not blamed on the validators if the last ten ticks were withheld. Since [bug 2051](bug-2051-void-rounds-stop-payouts.md), such a page is paid unless they really are kept out.

The tester of this fix found that a restart forgot the count, so a replica promised a time for 20 blocks more. It now counts back through its last 32 blocks when it starts.

**Cost.** None measured: one more pass over the entries of a block that is no tick.

**Tests.** `TestOnlyAFullLaneExcusesABlockThatIsNoTick` and `TestValidatorsAreNotBlamedForAPageWhileTheyMayBeUnheard`.
