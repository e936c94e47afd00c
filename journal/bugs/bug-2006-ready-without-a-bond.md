# Bug 2006: a seat with no bond said that it was ready

**Found by** the tester of the validator, with `ready-without-a-bond.sh`. The part about full disks was a known limit.

**How it showed.** An amendment raised the bond above a seat's stake. At the switch `stake_short` fell to 0, and the validator said `ready` and `defending`, though it could make no claim.

**The cause.** Heads listed short seats only during a notice. After it the validator learned of its lack only from a refused claim, and none is refused while another seat makes them.

**The fix.** [Every head lists](../what-a-head-states.md) the seats that lack the bond in force, whatever the reason. Such a validator is not ready or defending, logs an alarm, and keeps `stake_short` at 1. It still executes, endorses and pays pages.

A tester of the core found two more ways to be ready with no claim possible: to lack the higher bond of an older game that is still open, and to have lost the whole quota. Both now make it unready. `TestASeatNeedsTheOldBondWhileAnOldGameIsOpen` and `TestASeatWhoseQuotaIsBurntIsUnreadyBeforeItsNextClaim` failed before.

With full disks the guard refused every payment, so an owner without the difference could not get it. It now takes a payment that brings such an owner at least half of what it lacks and leaves no other owner short. Each halves a debt that only a burnt bond or an amendment renews, so nobody can make many.
The leader checks each again as it fills the block, since any number could pass the guard at once. An owner whose whole stake was burnt, and who has no kept seat, counts as a stranger.

**The cost.** Each head has 8 bytes for each such seat.

**The tests.** `TestASeatWithNoBondIsUnreadyUntilItIsToppedUp` failed before, for an amendment and for a partial unbonding, and after a pause, a restart and a wipe. `TestFullDisksLetAnOwnerBePaidWhatItsSeatLacks` shows the rest. The script exits 0.
