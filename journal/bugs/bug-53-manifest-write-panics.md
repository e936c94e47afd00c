# Bug 53: a failed write of a manifest ended the replica with a panic

**How it showed.** Twice in 226 rounds of injected errors. One `EIO` on the index's manifest during a flush reproduces it.

**The cause.** Pebble calls its logger's `Fatalf` in a goroutine of its own. That must not return, and nobody can catch its panic. The log's store had the same fault.

**The fix.** `storage.OpenGuarded` takes such a failure before Pebble sees it. The index is then discarded and built again, and the replica goes on. The log cannot be
discarded, so its write never returns, and the replica stops with `storing the log`, as it does for any other write that fails.

**The tests.** `TestAManifestThatCannotBeWrittenCostsOnlyTheIndex` and `TestALogWhoseManifestCannotBeWrittenSaysSoAndKeepsWhatItHad`.

**What it cost.** The index is built again after one failed write, where a restart would have kept most of it.

**The attack on the fix.** On real processes, `strace` failed the writes of the index's manifest. After one `EIO` the replica built its index again and was ready. When every such write failed, it stopped with a sentence that names the file, and no panic.
