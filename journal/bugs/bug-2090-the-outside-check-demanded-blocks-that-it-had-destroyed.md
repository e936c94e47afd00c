# Bug 2090: the outside check demanded blocks that it had destroyed

**Found by** a whole outside run of 3fddd8af, with seed 90127.

**Seen.** Replicas 1 and 2 kept everything. One volley deleted replica 2's oldest file of blocks, and rolled replica 1 back to block 14. The other three had pruned blocks 15 to 107.
Both logged `no peer supplied block 107` for good, `safe-to-stop` refused, and the run ended with P43, P44, P46 and P47 broken.

**Cause.** The replicas did as the runbook says: one whose own copy is damaged counts as a lost disk until its operator gives the block up. The check only waited.

**Fix.** No fault is left out. While it waits, the check reads the replicas' logs. It restarts one with `keep_from` set past a block only if all of these hold:

- That replica has logged that every peer answered without the block.
- Since the last mending, the check has damaged that replica's file of that block.
- Each other replica had let go of the block by the time that all five served again, or lost it to the same faults.
- `safe-to-stop` gives no reason but lacking blocks.

The 45 s for mending include those steps. The judge checks the second and third conditions again from the record, and lets that replica call pruned only what lies below its `keep_from`.
A replica that was only emptied or rolled back gets no help, and must settle for a gap by itself.

Sparing one of the two replicas would have left the runbook's steps untested. Giving up whatever a replica asks for would have hidden one that fails to fetch.

**What is left.** Damage to a file counts for each of its 1,024 blocks.

**Tests.** `TestOnlyBlocksWhoseEveryCopyWasDestroyedAreGivenUp` failed before. The new theme `last_copies` plays that volley on purpose, in every whole run. A planted error gives up a block that others still had.
The theme's first run lost nothing, since a wiped replica fetched every block before it pruned. It was then made to wipe such a replica again, which [was not enough](../the-whole-check-on-edition-5.md). In its second run, replica 2 gave up blocks 1 to 120, the mending took 12.6 s, and every rule held.
