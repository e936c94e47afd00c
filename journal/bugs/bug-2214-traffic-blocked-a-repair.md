# Bug 2214: traffic in a shortfall blocked the repair

**Found by** the tester of edition 3, with `repair-blocked.sh`. One transfer an epoch during a repair's notice left 32 epochs unpaid. The notice ran out, and the broken guest stayed. This is the rest of [bug 2010](bug-2010-new-terms-while-the-escrow-was-short.md).

**Cause.** Only a close enacts terms, and none comes behind 32 unpaid epochs.

**Fix,** in edition 3. While the escrow is short, only a close that enacts terms may take the last place. The bound on the wait is untouched, since it promises nothing in a shortfall.
Keeping the place only once a repair is announced would come too late, since a thief can fill all places in a minute. Keeping it always would stop closes that `Validate` allows for.

**Cost.** In a shortfall, closes stop one epoch sooner.

**Test.** `TestTrafficInAShortfallLeavesACloseForTheRepair`. The script exits 0.

The tester of this fix blocked the repair in edition 3 too, twice each: by a top-up of one cent at 31 unpaid epochs while the validator was away, and with no pipeline and `record_epochs` of 2.
Both had one cause: the places can be used up while the ledger knows of no shortfall. Keeping more places would guess again at when one is coming.
So from edition 4, in a shortfall, the close that enacts a guest is held to neither count. It passes each by one at most, since the next epoch drains. At most 32 are still pending, and the guard has counted the epoch's load already.
`TestNoCountOfEpochsKeepsOutARepair` shows it.

**Open** on an hourly chain, in an epoch that drains, and in older editions. There the repair comes with the first close after the shortfall is covered. `TestAnOlderEditionLeavesACloseForTheRepair` shows the last.
A second close would have a wiped validator of an hourly chain execute two hours within the budget for one. In an epoch that drains it would [mix terms](../overlapping-terms.md). Either can let a lie win. The older editions' blocks must replay.

The harm was that the broken guest went on getting messages, so that a thief could answer each top-up. Now the leader answers `busy` to every message from the block in which the epoch would have closed, until it does.
The broken guest thus gets just the messages that it would have got. It costs that withdrawals are refused meanwhile, where they would have been saved and left waiting. A leader that is elected between the top-up and the close [admitted them again](bug-2445-a-new-leader-forgot-a-repair.md).
`TestNoMessageReachesAGuestWhoseRepairIsShutOut` shows it.
That answer is now [`escrow_short`](bug-2444-busy-hid-a-shortfall.md). [Bug 2441](bug-2441-a-full-guard-stopped-a-repair.md) is another way to block the repair.

**Why no leader can bring the repair sooner.** The rules close an epoch, and a leader can affect that only through ticks, records and which moves it admits.
An hourly or draining epoch closes only after a record, and the rules take none of an unpaid epoch.
In an older edition the leader could save the last close, but only by keeping the open epoch empty or stopping the game's clock for the whole notice. That refuses or delays withdrawals for a week, where they are now refused only from its end until the top-up.
Nor would it pay anyone sooner, since no epoch of the new guest closes before the shortfall is covered.
