# Bug 2650: an earlier release's snapshot hides a rise that it has recorded past

Overruled by [a later decision](../one-way-upgrades.md).

**Found by** the developer of [bug 2649](bug-2649-an-old-snapshot-hid-a-rise.md). It is open, and was shown only in a test.

**How it shows.** Within one `move_lifetime` of a rise of the fee, an earlier release records an epoch after the rise's first, takes a snapshot, and is upgraded.
For the rest of that lifetime an order from before the rise pays the new fee, as it would have without the upgrade.

**Cause.** That snapshot no longer has the block in which the rise's first epoch opened. An hourly chain's snapshots keep every epoch, so it is not affected.

| option | verdict |
|---|---|
| Date the rise by the oldest epoch that is kept | That is too late a date, so it would refuse orders that saw the new fee, even after a rise of long ago. |
| Have the replica look the epoch up in its archive | Not built. It should work after a restart. A replica that takes a peer's snapshot may lack those blocks. |

**Test.** `TestARiseOfTheFeeIsKnownThoughAnEarlierReleaseRecordedPastIt`.
