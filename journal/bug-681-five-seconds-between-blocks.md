# Bug 681: five seconds between two blocks, on slow disks

**Its main cause is mended. A smaller part is open.**

**How it showed.** In `dawdle` every flush took 450 ms, and each block held about 2.4 MB of proofs. Blocks 130 and 146 came 5.5 and 5.0 s after their parents, where the scenario allows 3 s. Every promise held. Relays had it too.

**The cause.** By default Pebble stops all writes while two memtables are full, and splits each into tables of 2 MB, with a flush for each. The log's memtables have 32 MB, so that could take sixteen flushes.
When the log drops old entries it asks for a new memtable, and so waited for the last. We first suspected the archive's index and the snapshots.

**The fix** is two options: four memtables may be full, and a table may hold a whole one. That costs up to 64 MB more while a disk is slow. `TestNoLargeBlockWaitsForTheLogsTables` failed before.

A short form of `dawdle` then had no gap over 2.75 s while blocks were large. It had gaps of 3.3 and 4.0 s between empty blocks later, while compilers and other drills shared its four cores. Those were not traced, and the full `dawdle` has not been played since.

**What is left.** The write that begins a new memtable waits for three flushes: the old log's end, the directory, and its own. That is 1.35 s here, for about one large block in thirteen. `TestALargeBlockWaitsForOneFlushOfTheLog` is still marked.
Running the three side by side is unsafe, since after a power cut Pebble takes an unfinished log before a newer one for damage. A log of our own would change the stored format.

**A full block on long, lossy links** seemed to take 3 s. Raft's streams have BBR since bug 804, and that machine's default was BBR anyway. So that is not the cause, and we have not found it.
