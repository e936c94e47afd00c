# Bug 151: after a storm of new keys, replicas never fall quiet (open)

**How it shows.** In `TestSimulationWithKeysReplaced`, two of 4,000 storms end with replicas that still exchange messages after 1,000 rounds in which no time passes: seed 1985 with three replicas, and 1803 with five.
CI plays only the first 666 seeds. No entry was lost, and nothing forked. It has not been seen on real processes.

**The cause.** It is not traced. Both seeds pass at `a70a977`, so a fix since then may have caused it, though a seed does not replay the same storm on other code.

**The fix.** None was tried yet.

**The test.** `TestReplicasFallQuietAfterAStormOfNewKeys`, marked as expected to fail.
