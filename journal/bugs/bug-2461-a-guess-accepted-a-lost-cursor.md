# Bug 2461: a guess accepted a lost cursor

**Found by** the author of bug 2203's fix, which had made it. Its tester found that a rebuilt replica did the same, with `rebuilt-replica-takes-lost-cursor.py`.

**How it showed.** A replica with no record of a restore took a lost height, and the feed skipped $7,000.

**Cause.** It guessed the backup's age, and answered before it had asked its peers.

**Fix.** With no record it refuses every bare cursor. It answers those with `unavailable` until it has asked each peer twice.

**Cost.** [Bug 2203](bug-2203-a-pruned-restore-refuses-old-cursors.md) is open again where no replica has the record.

**Test.** `TestAHeightThatAnUnrecordedRestoreLostIsRefused` failed before.
