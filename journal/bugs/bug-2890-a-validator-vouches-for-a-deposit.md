# Bug 2890: a validator vouches for an unsafe deposit

What is left open below was taken up in [who vouches](../who-vouches.md).

**Found by** the tester of the core. A guest lost deposits, and the watcher said so. With only a validator in `--watchers`, `deposit` signed, and $66.66 was lost.

**Cause.** `GatherAlarms` counts any node that is ready and not checking as heard. A validator's alarm covers only a lie that has won.

**Open.** No fix has been tried. `TestNothingIsDepositedOnAValidatorsWordAfterTheGuestHasLostMoney` shows it.
