# Founding a chain and accepting a loss are live calls

**The problem.** While most replicas have no log, their gates cannot tell a first start from lost disks, or see how much is lost. A person must say. That permission used to be a file: a "word" to found the chain, and a
number in the settings to accept a loss. Files get copied, so each was tied to more and more: a machine id, a host name, an inode, a boot, a stub, marks, a brand in each log, and records in `/var/tmp`.
Founding, restoring and consent had 26 bugs, 9 of them in an earlier fix. Three stayed open: [423](bugs/bug-423-a-forgotten-consent.md) lost saved blocks, [441](bugs/bug-441-a-replaced-word-left-no-record.md) began a second
history, and [525](bugs/bug-525-a-restore-forgot-the-roster.md) trusted a revoked key.

**The design.** `kestrel found` and `kestrel recover` ask every replica for a nonce that its process drew at its start, and for the end of its log. The authority signs the chain, the action, all the nonces, the best
position and the newest roster. A gate keeps that in memory, and uses it only in a round whose reports have those very nonces and that best position. A disk cannot be changed without a restart, so a consent fits one loss.

| option | why not |
|---|---|
| One more tie for the word | A start from a full copy is in every byte the start that was allowed, so no file can count once. |
| A consent that names only the receiver's nonce | A survivor that keeps running would excuse the next loss of the others. The model fails with `WITHOUT_EVERY_NONCE`. |
| One replica takes the consent, and its reports carry it, as they did the number | The thief of a replaced key could claim one. So each gate checks the signature itself, and the command calls them all. |
| The gate's own nonce | It changes after each import, and four replicas import in a restore. The consent names the first nonce of the process instead. |
| Signing offline, from a file of nonces | It would keep the key off the network, at the price of two more steps. Nothing in the format rules it out. It is not built. |

**The authority's record.** After all disks are lost, only the authority knows which keys it has replaced. `certify` and `init` keep each certificate in `authority.key.issued/`. The command refuses to sign for a replica with an
older key, and the gates take in the roster before they use the consent, so a thief who lies to the command is shut out too. `found` notes there that the chain has begun, and then wants `--again` for empty disks.
That guards against a set-up script that is run twice. It is written after the founding, since otherwise a first try that a restart had spoilt would need `--again` too.

**A trial must start with no extra step,** and not again when its disks are emptied.

| option | result |
|---|---|
| A trial's gates found it whenever every log is empty | Emptied disks begin a second history in silence. |
| They do so only for some minutes after `init` | The same within those minutes, which is when trials are tried. |
| A file beside the settings, deleted at the first start | That is the word again, with its rule for power cuts and its writable directory. |
| **`init` writes each replica an empty log that is vouched for** | Chosen. TigerBeetle's `format` does the same. The gate needs no new rule, since most logs being vouched for and empty already shows that nothing was committed. |

The permission then lies on the very disks whose loss matters. Two things are worse than before, for trials only. One that is first started on another data directory needs `kestrel found`. And copies of all its first
data directories begin it again, even on other machines, as copies of all five disks from any time take any chain back to then. Each replica logs a warning when it begins from the genesis.

**What it costs.** A real chain's first start has one step in place of five, but it and a restore need the authority's key on a machine that reaches all five public ports. A restart before most gates have opened
needs the command again, where the number used to outlast it.

**That a loss was accepted** is still in the log: the ledger goes on in a new era of terms (`Position.Era`), which each applied entry and each snapshot carries.

**The model** is `proofs/founding.pml`. It holds for real chains and for trials, and fails without consent, without nonces, with one nonce, and if a gate opens before all have vouched.

## The tests that changed

| was | its heir |
|---|---|
| The 9 tests of words in `replica/founding_test.go`, and the 10 and the fuzz target in `foundingcopies_linux_test.go`, with the marked one of bug 441 | `TestEmptyDisksTakeOnlyANewConsentOfTheAuthority` forges and replays consents. `TestARealChainIsFoundedOnceAndRestoredByItsAuthority` starts real processes on all that `init` wrote. `TestFiveEmptyDisksDoNotFoundTheChainAgain` is unchanged. |
| Two tests of the records in `replica/losses_test.go`, and `TestConsentToALossCountsOnceThoughTheMachineIsReplaced` | `TestConsentToALossCountsOnceThoughTheSameBackupIsRestored` |
| `...ThoughEveryDiskIsPutBackAsItWasThen`, and the tests of bug 423 in `consensus/loss_test.go` | The same names and faults. They send the old consent again, where they left the number in the settings. |
| `TestTheNumberOfALossOutlastsRestartsAndTheFirstGatesThatOpen` | `TestARecoveryThatAPowerCutInterruptsGoesOnWithANewConsent`. This one is weaker on purpose: a consent must not outlast a restart (`TestConsentLapsesWhenAnyReplicaRestarts`). |
| `TestAPowerCutAtAnyMomentOfTheFirstStartNeedsNoOperator` | `...NeedsAtMostANewConsent`, likewise. `TestFormattedLogsFoundATrialOnceThroughAnyPowerCut` needs no operator. |
| `TestAnOperatorAcceptsOneLossOnOneReplica` | `TestTheAuthorityAcceptsOneLoss` |
| `TestEmptyDisksFoundNothingUnlessEachHasTheWord` | `TestEmptyDisksFoundNothingWithTheConsentThatFoundedTheChain` |
| `TestReplicasThatWereDownAtTheFoundingDoNotFoundTheChainAgain` | The same. The two are held behind their gates, and may also keep running with their consent. |
| `TestAKeyThatWasReplacedSinceTheBackupIsRefusedAfterARestore`, marked | The same, with the authority's record. It used to ask that the old key be refused with no authority at all. |
| `TestFoundRefusesAReplicaThatHasRunUnderItsUnit` | `TestFoundChangesNothingOnAChainThatHasRunUnderItsUnit` |

The simulated world's authority consents to a founding until the first gate opens, and the clusters of `consensus` start on formatted logs. The clusters of `replica`, the scripts and the outside check call `found` and `recover`.
`five-empty-disks.sh`, `five-new-machines.sh` and `founding-from-copies.sh` copy back the settings where they copied the words. The last two first delete a trial's `data/`, so as to play a real chain.

**On real processes.** `tools/repro/runbook.sh` plays the runbook's own commands for a first start and a restore, on ten namespaces with TLS, firewalls and beacons. The outside check's `three_lost`, `backup` and `restore_unseen`
passed all 102 of their checks with seed 1, in one run of 86,419 calls.
