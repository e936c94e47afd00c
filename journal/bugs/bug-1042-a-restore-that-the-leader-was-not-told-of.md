# Bug 1042: a restore that the leader was not told of

**What happened.** A restore can bring back a stolen playing key, so nothing may be confirmed early for a window after one. When whole disks are put back, the operator says so with `--restored`.
Only a replica that had the flag, and led, ever said it in a block. But one of the other two may lead, if it had been down and has a longer log than the images. An operator may also miss one.
Agreements then went on at once. Besides, each replica that had the flag said it again when it first led, even weeks later.

**The fix.** A replica with the flag says so in its reports, and whoever leads puts it in the next block. The leader's own reports then say that it has, and the others stop.
A leader makes no agreement until a majority has reported in its term. Every majority has one of the restored replicas, so none comes too soon.

Clearing the flag when the replica's own ledger turns wary would have been shorter. But an image may have been taken while the ledger was wary already, and a replica's ledger may be behind.

**What is left.** If fewer than a majority are told, an agreement can come before the first of their reports. The flag is not stored, so it is lost if all of them restart without it before any block.

**Tests.** `TestARestoreIsSaidOnceWhoeverLeads`, and tools/repro/restore-a-continuous-chain.sh on real processes.
Two tests changed, since reports have a new section. `TestMessagesAreReadBackWhateverSectionsFollow` uses tags 3 and 4, and `FuzzMessages` compares encodings without it.
A second reader found both as strict as before. The first still appends two unknown sections, and now reads the new one back too. The second compares the same bytes as it did, and still acts on the whole report.
