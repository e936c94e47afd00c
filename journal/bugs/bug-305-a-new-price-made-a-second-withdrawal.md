# Bug 305: a new price made a second withdrawal

**How it showed.** In Chromium, against real processes. A fast withdrawal was not sold, and its user pressed "Get a new price". While that tab showed the review, another sent the withdrawal the free way.
The user signed, and $50 was withdrawn for $25. A copy that a paused replica had held, as in [bug 22](bug-22-not-made.md), could do the same in one tab.

**The cause.** The button only typed the move into the form. The page then used the old order only if that was still refused, and otherwise took the signing for a new withdrawal.

**The fix.** The form remembers which entry it was filled in from, until the user types another move. Signing then uses that entry's order, or sends nothing and says why.

**The test.** `TestANewPriceMakesNoSecondWithdrawalOnceAnotherTabHasSentTheFirst`, which made two withdrawals before the fix.

**What it cost.** If the order expires while the new price is shown, the user must type the amount again.

**The attack on the fix.** It was read, and the two older tests of the page were run in Chromium. Nothing was found.
