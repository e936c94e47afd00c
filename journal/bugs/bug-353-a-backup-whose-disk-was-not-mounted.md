# Bug 353: a backup whose disk was not mounted began again, and succeeded

**How it showed.** On real processes. With the backup's disk unmounted, `kestrel backup` made a new backup beneath the mount point, on the machine's own disk, and exited with 0. Meanwhile the real backup grew old.

**The cause.** A directory that is missing is a first backup.

**The fix** (`internal/replica/backup/mounts.go`). A run fails, and writes nothing, if its directory lies under a mount point that `/etc/fstab` or a mount unit in `/etc/systemd/system` names, and nothing is mounted there. That guards a first backup too.

**The tests.** `tools/repro/backup-not-mounted.sh` failed before the fix. `TestABackupIsRefusedOnlyWhileItsOwnDiskIsNotMounted` is the decision alone.

**What it cost.** A line that was left in `/etc/fstab` for a disk that has gone refuses backups beneath it, until it is deleted.

**What it cannot do.** A disk that was mounted by hand, or from outside a container, leaves no word of where it belongs. Its empty mount point is then just what a first backup finds, and the runbook has the job check it.

**What was not taken.** A flag for the first backup would break the documented command. A note of past backups has nowhere to go: the data directory is only read, and the replica's user may have no home. It would also refuse whoever moves a backup away to start another.
