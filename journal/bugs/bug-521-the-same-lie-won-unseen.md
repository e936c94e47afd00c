# Bug 521: a cleared alarm excused the same lie, if that won again while the validator was away

**How it showed.** A tester of the core found it, on real processes. A lie won, the ledger was restored from a backup that was taken during that game, and the alarm was cleared.
The validator stayed down until the same lie had won again. It then raised no alarm.

**The cause.** The fix of [bug 427](bug-427-the-same-lie-after-a-restore.md) needs a head that shows the second game. A validator that is away hears none, and the two rulings were equal byte for byte.

**The fix.** A ruling names the era of the replica's newest block, which changes whenever a loss is accepted. The mark in the file `claim` names the lie together with that era, and excuses no other.
The rule of bug 427 stays, since a thief who makes up a ruling chooses its era too.

**The test.** `TestAClearedAlarmDoesNotExcuseALieThatWonAgainUnseen` failed before the fix. The tester's script passes with it.

**What it cost.** A ruling is 8 bytes longer, as part of version 9 of the seats' port. A validator that is turned away may raise a cleared alarm once more: after any accepted loss, even one that kept the lie,
after this upgrade, or if only heads had told it of the lie.

**What was weighed.** The height of the confirmation would spare the first of those. But a restored game that runs out its clocks can end in the same block again.
