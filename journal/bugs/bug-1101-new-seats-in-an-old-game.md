# Bug 1101: an amendment let more seats into a game that was open

**What happened.** Taking a seat went by the terms in force, and the quota of claims by the played ones. With `seats` raised to 4,096 and `claim_quota` lowered to 4, both terms are valid.
But the last games of the old terms could then get 4,096 x 16 = 65,536 claims. Their promised wait allows for 3,200, and no valid constants allow more than 16,384.
Those games hold the withdrawals of the users who left during the notice. Each claim still needed an old bond.

**How it was found.** By asking, for each product of two constants in `Bounds`, whether both factors come from the same terms.

**The fix.** While a game is open, the played terms' `seats` bind too. A defender's seat stays kept meanwhile. `TestAnOpenGameGetsNoMoreSeatsThanItsTermsAllow` failed before.
