# Bug 2821: without locks, two `init`s mixed their clusters

**Found by** the developer of [bug 2730](bug-2730-an-init-deleted-anothers-keys.md).

**How it showed.** In a test that drops the lock, the `init` that succeeded was left with the other's genesis.

**Cause.** Only the lock kept a second out, and some file systems have none.

**Fix.** Only the command that makes `genesis/` goes on. If it fails, it removes that last.

**Cost.** None.

**Test.** `TestASecondInitIsRefusedThoughTheDirectoryIsNotLocked` failed before. No such file system was tried.
