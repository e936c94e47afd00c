# Bug 2077: by default, rot in a backup went unseen

**Found by** the comparison of the documents with the last release's, by reading.

**Seen.** `TestFurtherBackupsMendOldBlocks` shows that without `--verify`, runs succeed while a block is rotten.

**Cause.** [To make runs quick](../further-backups.md), each read only 256 MiB of the old blocks.

**Fix.** A run reads the whole backup again, unless it is given `--no-verify`.

**Cost.** A run takes as long as reading the backup does.

**Test.** `TestABackupReadsItselfWholeUnlessItIsToldNotTo`.

`backup` also wrote into the replica's own directory if it was told to, which is a part of bug 2079. It now refuses, through links too: `TestNoBackupIsMadeInsideTheReplicasDirectory`.
