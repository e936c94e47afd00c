# Bug 525: a restore forgot which keys had been replaced

**How it showed.** A tester of the operator's tools found it, on real processes, with [bug 505](bug-505-a-seat-refused-a-leader-in-silence.md). A replica's key was replaced, a backup was taken, and every disk was lost.
After the restore all five trusted the old key again, unless a validator that had kept running remembered the new one.

**The cause.** The roster was stored only with the log, which no backup has.

**The fix** (`internal/replica/datadir/roster.go`). A replica that knows of a replaced key keeps a copy of its roster in the file `roster`, and checks it every second. A backup adds that to its own copy, and so never forgets a certificate.
A replica takes the file in before it speaks to any peer. Only what the authority has signed counts, so the file needs no trust.

**The tests.** `TestAReplacedKeyIsRefusedAfterARestore` fails if the replica does not read the file. `TestABackupsRosterOnlyGrowsAndTakesNoForgery` is the merging alone.

**What it cost.** There is one more small file, and an earlier release refuses to add to a backup that has it. After a restore, old credentials no longer start, so an operator who has lost the new key needs the authority.

**What is still open.** A backup from before the replacement, or from the second after it, knows nothing of it. If no node that runs does either, the old key counts until the newer certificate is seen.
No fix is possible there: every disk and every message is then what it would be if the key had never been replaced, and that restore must work. The runbook asks for a backup after each replacement.
`TestAKeyThatWasReplacedSinceTheBackupIsRefusedAfterARestore` is expected to fail. The same goes for a backup whose `roster` has been lost, or damaged, which the replica logs.

**Closed later.** "No fix is possible" was true only of what the disks know. The authority knows more, and a restore now needs it. `kestrel certify` records what it issues, and [`kestrel recover`](../live-consent.md)
signs that roster into its consent. `TestAKeyThatWasReplacedSinceTheBackupIsRefusedAfterARestore` passes with no mark. It rests on the record: a copy of the authority's key with an old record knows no more than that.
