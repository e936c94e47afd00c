# Bug 423: a forgotten consent excused a second restore

**How it showed.** One tester of the operator's tools suspected it, and another showed it on real processes. `accept_loss_after` stayed in a replica's file after a restore. Later that replica got the same backup again, while the other four disks were not mounted.
The gates opened without asking, and a saved payment was gone.

**The cause.** The setting names an entry so that it fits only one loss. But one backup always ends at the same entry.

**The fix** (`internal/replica/losses.go`). Once the ledger has gone on, the replica records outside its data directory that the setting was used, and ignores it from then on. A start without it deletes the record.

**The tests.** `tools/repro/forgotten-consent.sh` failed before the fix. `TestConsentToALossCountsOnceUntilItIsTakenOutAndGivenAgain` is the records alone.

**A second form.** Another tester of the operator's tools restored the backup to another path on the same machine, and the gates opened unasked. The record was named by `data_dir` and `peer_listen`.
A second one is now named by the chain and the replica's place, and either is enough. The test is `TestConsentToALossCountsOnceThoughTheDiskAndTheAddressAreNew`.

**What it cost.** Whoever means to restore one backup twice must start the replica once without the setting in between, as the runbook has him do anyway.

**What is still open.** A new machine or container that is given the old file has no record. If the same backup is then restored with most disks missing, the gates open without asking.
`TestConsentToALossCountsOnceThoughTheMachineIsReplaced` shows the cause, and is expected to fail. The runbook tells the operator to take the setting out.

No record can mend that: with the same file and the same backup, that start is in every byte the one to which the operator consented. The consent would have to name something that is drawn anew for each loss,
and that outlasts the restart by which it is given. That changes the setting and what the gates tell each other, so it was not tried.
