# Bug 2015: a restore forgot a cancellation

**Found by** the tester who kept the record, as row S3b. The backup was from before the council cancelled, and the terms then took effect.

**Cause.** The notice went on from where the backup had it, which may be its last block, and nothing told the operator.

**Fix.** The first block after an accepted loss [restarts](../holds.md) the notice, and `kestrel recover` lists what is pending. The signed cancellation is good again, so anyone who has its file can announce it.

We did not drop the pending terms, since the restored ledger cannot know whether they were cancelled, and what is announced must take effect. So row S3b still exits 1: it waits out the second notice, and nobody acts.

**Cost.** A restore delays a good amendment by up to one notice.

**Test.** `TestARestoreBeginsThePendingNoticeAgain`, on real processes.
