# Bug 2485: `recover` did not mention an older block that every copy lacked

**Found by** the tester of the replica's fixes, with `recover-damaged-block.py cut`.

**How it showed.** The restored copy was cut short, and lacked block 1. `recover` signed without a word, and then no command could pay, since that block might hold a reference.

**Cause.** Replicas told it only of the blocks since the recorded state ([bug 2175](bug-2175-recover-without-the-state.md)).

**Fix.** They tell of all that they mean to keep. `recover` names the first that none has read, with or without `--yes`.

It does not refuse. Signing gives up no older block, which a backup can still supply afterwards. And a replica reads its oldest blocks last, so a refusal would keep the ledger down until a whole backup had been read.

**Cost.** The note also appears while a sound backup is still being read.

**Test.** `TestARecoverySaysThatAnOlderBlockIsLacking` failed before.
