# Bug 2170: going back lost the recorded state

**Found by** the tester of the operator's tools, with `going-back-loses-state.sh`.

**How it showed.** A chain of 1bacc1fe was upgraded, recorded a state, and went back while no block held anything new. All five replicas took the state for damage, and a wiped validator could not play.

**The cause.** Downloads began to pack memory by columns. Replicas, backups and watchers stored those bytes under the old version, which means Zstandard.

**The fix** (`partclient/stored.go`). Files hold Zstandard again, whatever the wire carries. Both forms are read. A replica's start and a backup's run replace the files that 3fddd8af wrote in columns, and a watcher does at its next checkpoint.
A replica packs each part by columns again as it loads it, since the budget for a wiped validator's download counts on that.

Raising the files' version would have cost nothing, but would end going back at the first record, and to 3fddd8af as well.

**What it costs.** For one part of 128 KiB with random balances below 100,000, as the mean of 50 calls on a busy machine: 1.1 ms more to save, 0.5 ms more to load, and 45.7 kB on the disk in place of 34.7.

**The test** is `TestMemoryIsStoredAsZstandardAndServedInColumns`, which failed with the old release's own "magic number mismatch".

**On real processes** the script exits 0: no replica finds damage, and a withdrawal is paid.
