# Bug 2066: any amendment could cost two disputes

**Found by** the design review, and `new-terms-wait.sh` plays it. After a change of fee a withdrawal took 714 blocks, against 413 with no amendment. The checker excused it.

**Cause.** The first epoch of any new terms closed only once all before it were recorded.

**Fix,** in edition 4. Terms that change only fees and keys [overlap the old](../overlapping-terms.md). For the rest the bound is stated: 2,000 blocks by default.

**Cost.** A stored chain drains once more, when it adopts edition 4, and until then every amendment has the longer bound. A head may name several terms, which an earlier release cannot read. That cannot play edition 4 either.

**Tests.** `TestANewFeeCostsNoSecondDispute`, `TestNoOtherGameIsPendingBesideTheOldOne`, `TestANewGameIsAllowed2000BlocksAndANewFee700` and `TestAReplayGoesOnWhenLaterTermsAreConfirmed`.
The script now takes 413 blocks. In the drill `amend-fees`, 24 lies on both sides of two switches all lost, and the longest wait was 76 blocks with a window of 60.
