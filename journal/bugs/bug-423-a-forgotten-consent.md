# Bug 423: a forgotten consent excused a second restore

**How it showed.** One tester of the operator's tools suspected it, and another showed it on real processes. `accept_loss_after` stayed in a replica's file after a restore. Later that replica got the same backup again, while the other four disks were not mounted.
The gates opened without asking, and a saved payment was gone.

**The cause.** The setting named an entry so that it would fit only one loss. But one backup always ends at the same entry.

**The first fix** (`internal/replica/losses.go`). The replica records outside its data directory that the setting was used, and a start without it deletes the record. The record was named by `data_dir` and `peer_listen`, and another tester of the operator's tools got past it by restoring to another path.
A second record, named by the chain and the place, mended that. But a new machine or container that was given the old file had neither. No record can help there: with the same file and the same backup,
that start is in every byte the one to which the operator consented.

**The second fix** (`internal/replica/consensus/loss.go`). A log that is found empty, or is dropped, draws a brand and stores it. Reports carry it. The gate asks for a digest of the best log's end and of all the brands.
A majority cannot be lost again unless some log starts afresh, so the next loss has another number.

- The brand is on the disk, and is not just the boot's nonce, since the consent is given by a restart, of any replica or of all.
- The number covers every replica's brand, and not only those of the lost ones. Otherwise it would change when the first gate opens, and the others would ask again.
- It is not drawn by the restore alone. The runbook has the operator copy the data directories before he consents, and such a copy would bring that brand back.

**The tests.** `TestConsentToALossCountsOnceThoughTheMachineIsReplaced` failed before the fix. It used to test the records alone, and now restores a cluster twice. `tools/repro/forgotten-consent.sh` shows only the first fix, since it keeps the records. A variant without them failed before the second, on real processes, and passes now.
`consensus/loss_test.go` has a copied disk, a backup that is copied over old disks, and restarts in the middle. `losses_test.go` also has the records alone.
Tests that set the entry beforehand now read the number from the gate, as an operator does. A reviewer found that one of them no longer tied the number to the log's end, and `TestConsentDoesNotFitOnceTheBestLogHasGrown` makes up for that.

**What it cost.** A field in the gate's report (`kestrel-stream/9`), and a key in the log, which older releases ignore. The number cannot be known beforehand, so a script must read it from the gate, after `--accept-loss-after`.
It must read it again if any disk is emptied or restored meanwhile.
Tests on an aged chain take one more restart. Under the race detector `TestBadLogsAfterATotalOutage` took 84 s where it took 77, and once ran out of its two minutes beside two other tests on three cores.

**Deleting the records was tried, and undone.** If every replica is put back on a copy of its whole disk from while the gates asked, the brands come back too, and so does the number.
Only the records stop that (`TestConsentToALossCountsOnceThoughEveryDiskIsPutBackAsItWasThen`).

**What neither covers.** With such copies of all the disks, and the old file on a new machine, the gates open without asking. That start is in every byte a restart of all five by which the operator consents.
It is a case of what the runbook says of old copies: a replica cannot tell that its whole disk is old, and copies from a minute later open the gates with no setting at all.
`TestConsentToALossCountsOnceThoughNothingRemembersIt` is expected to fail.

A tester who attacked the fix found one more case. Logs that an earlier release wrote have no brand. So if that release makes both restores, and each is followed by an upgrade, the number is the same. That has no test.

**The third fix closed it.** The setting, the brands and the records are gone. [Consent is a live call](../live-consent.md) that names each replica's boot nonce, so no copy of any disk or file holds one.
`TestConsentToALossCountsOnceThoughNothingRemembersIt` has lost its mark, and passes.
