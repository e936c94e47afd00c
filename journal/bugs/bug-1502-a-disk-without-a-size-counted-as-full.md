# Bug 1502: a disk without a size counted as full

**Seen.** `TestAgreeSmallOnASimulatedCluster` never ended. Its replicas refused every user's move for lack of room, and the load kept trying.

**Cause.** A disk that cannot state its size reports zero. That counted as room only because its reserve was zero too. The reserve for a compaction does not depend on the size, so the disk counted as full once the index held anything.

**Wrong guess.** That something retried without a pause.

**Fix.** Such a disk has room, by a case of its own. The test then passed in 32 s. `TestADiskThatCannotSayHasRoomForACompactionToo` pins it.
