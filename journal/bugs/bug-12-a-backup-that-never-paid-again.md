# Bug 12: a backup restored a chain that never paid again

**How it showed.** The runbook's backup was two runs of rsync, which copied the blocks and then the states. If an epoch was recorded in between, the replica deleted the state
that the copied blocks name, and rsync only warned. After a restore all five replicas were ready, and the validator stayed at "fetching the state" for ever.
A backup that stopped between its two commands had a snapshot without its blocks, and restored nothing.

**The cause.** A backup is good only as a whole, and nothing checked the whole. It was also changed in place, so the last good one was gone as soon as the next began.

**The fix.** `kestrel backup` ([`backup.go`](../../internal/replica/backup/backup.go), [`backupdraft.go`](../../internal/replica/backup/draft.go)). It executes the new blocks on the backup's own snapshot, and so knows
which state its last block names. It copies that state before any block, and starts afresh if the replica has deleted it meanwhile. It writes a snapshot of its own, at its last block.
All of that goes into `draft/`, and one rename commits it ([`storage.Draft`](../../internal/sys/storage/draft.go)). If the moves that follow are cut short, the next run finishes them, and so does a replica
that is started on a copy. A lock keeps out a second run. Only the archive, the states and the genesis are read, so no key and no founding word can be copied.

**The tests.** `tools/repro/backup-across-a-record.sh` ended with "the chain is stuck" before, and pays now. `tools/repro/backup-cut-short.sh` backs up under load, kills runs at six points,
and restores twice with every disk lost, the validator's too. In `internal/replica/backup/backup_test.go`, `TestABackupThatOverlapsARecordHoldsTheRecordedState` puts the record at five moments,
and `TestABackupThatIsCutShortAtAnyPointIsTheOldOneOrTheNew` cuts the power before each step that changes the disk.

**What it cost.** The backup's directory must be mounted on the replica's machine, where rsync could use ssh. Each run reads the whole backup, and holds a ledger in memory, as a replica does.
A first run that is killed starts again from nothing. A replica's start looks for two more directories. No format changed, but an older release does not finish a commit that was cut short.

**What was rejected.** No order of writes in place is safe: a backup that stops between its old last block and its new one names a state that has been deleted everywhere.
Holding back one block as the commit leaves later blocks beyond a gap, and after a restore those belong to another history. Swapping whole directories needs
hard links or an exchanging rename, which network file systems often lack.

**The attack on the fix.** On five real processes with TLS, the runbook's backup restored one replica, and then a ledger that had lost every disk. Three replicas on backups keep their gates shut, where the runbook said that they open.
A stopped replica whose newest file was cut short gave a backup that ends earlier, with exit 0. That is [bug 191](bug-191-a-backup-of-a-cut-archive.md).
