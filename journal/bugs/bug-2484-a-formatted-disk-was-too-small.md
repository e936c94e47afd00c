# Bug 2484: the advised disk was too small once formatted, and nothing said so

**Found by** the tester of the replica's fixes, with `advised-disk-is-too-small.py`.

**How it showed.** With the defaults of ext4, 4,000 GB leave 3,678 beside the reserve, where 3,839 are needed. Neither the warning at the start nor `DiskTooSmall` spoke.

**Cause.** Both compared the file system's whole size, which includes what it keeps for root, the reserve, and other programs' files.

**Fix.** Both compare `disk_usable_bytes`: what the archive holds, and what is free beside the reserve.

**Cost.** The advice is 4,400 GB.

**Tests.** `TestADiskIsJudgedByWhatTheArchiveCanUseOfIt`, and the small disk in `deploy/alerts_test.yml`, which fails with the old alert.
