# Bug 2347: an archive on a disk of its own had no reserve

**Found by** the tester of the ledger, with `archive-mount-has-no-reserve.py`.

**How it showed.** With the large disk mounted at `archive/`, paid moves were taken until it was full, and three replicas stopped.

**Cause.** Only the data directory's own disk was measured.

**Fix.** The disk of each store is measured, and the worst decides what is refused. The metrics and [the rations](../rationing-the-disks.md) go by the one that holds the blocks, so an index on another disk gets a reserve, but no advice on its size.

**Cost.** Five more calls to the disk every 2 s. A small disk for the log must keep a quarter of itself free, or 256 MB.

**Test.** `TestAStoreOnADiskOfItsOwnHasAReserveToo` failed before.
