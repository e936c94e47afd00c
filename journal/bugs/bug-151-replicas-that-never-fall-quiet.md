# Bug 151: after a storm of new keys, replicas never fell quiet

**How it showed.** In `TestSimulationWithKeysReplaced`, two of 4,000 storms ended with replicas that still exchanged messages after 1,000 rounds in which no time passed: seed 1985 with three replicas, and 1803 with five.
No entry was lost, and nothing forked. It was not seen on real processes.

**The cause** has nothing to do with keys, and is in `a70a977` too. A leader proposed a booting peer's Rejoin once in a term, and named that entry in every later report.
If it had since compacted the entry away, it answered the peer's fetch with "my log no longer holds that". The peer probed again at once, and was given the same goal.

A peer is usually told to copy a state instead, because its own log ends before the leader's begins. Here its log was long with entries that were never committed.
So its gate stayed shut, and it sent messages as fast as they were answered, until the leader had compacted beyond the end of that log.

**The fix.** A leader proposes the Rejoin again once it has compacted the last one. Any committed Rejoin with the boot's nonce is a sound goal, and `proofs/gate.pml` already lets a replica ask for another.

**The tests.** `TestReplicasFallQuietAfterAStormOfNewKeys` has the two seeds. But a seed replays its storm only while the messages stay the same,
so `TestAGateOpensThoughItsRejoinHasBeenCompacted` tells the story step by step. It fails without the fix, and at `a70a977`.

**What it cost.** One more entry of 17 bytes, in that case alone.

**The attack on the fix.** It was read, and its story was played with 40 other seeds. A Rejoin is proposed again at most once for each compaction, so a gate cannot fill the log with them.
A second reader played the story 1,200 times: with logs that keep 1 to 8 entries, 0 to 24 entries after the Rejoin, so that it lies before, at and after the log's base, 0 to 40 uncommitted entries, and its reports lost once or three times. The gate always opened.
