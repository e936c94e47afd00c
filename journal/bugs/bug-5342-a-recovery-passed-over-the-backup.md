# Bug 5342: the runbook's recovery passed over a newer backup

**How it showed.** A model's test of the operator's tools found it, on real processes. One replica had been down, and the other four lost their disks. The ledger went on from block 5, though the backup ended at block 10, and a payout of $77 was given up.

**The cause.** The runbook restored a backup only if no disk was left. The best log wins, and no replica had been given the backup's.

**The fix.** The runbook always restores the newest backup, on one replica whose disk is lost. That does no harm if a surviving disk is newer. `kestrel recover` says so in its help, and before it signs it names the block that a backup must not go beyond.

**The test.** `TestABackupThatIsNewerThanTheDiskThatIsLeftWinsARecovery` plays the new step, with a backup that is newer and with one that is older. The gate was right all along, so only the check of the command's words, in `cmd/kestrel/found_test.go`, failed before.

**What it cost.** Every recovery waits for a backup to be copied.

**What it cannot do.** `kestrel recover` does not know where backups are kept, so it cannot refuse if the operator leaves one out.
