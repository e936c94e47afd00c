# A second reader's check of the replica's changed tests

Someone who wrote none of these changes compared each altered or deleted test with its form at `1bacc1fe`. The questions were whether its heir meets the same fault, and asserts the same outcome.
The changes are [parts in memory](parts-in-memory.md), [live consent](live-consent.md), [declared trials](declared-trials.md), and bugs [460](bugs/bug-460-a-cut-file-passed-for-pruning.md) and [513](bugs/bug-513-room-that-the-blocks-do-not-show.md).

## Weaker, and mended

| test | what it had lost | now |
|---|---|---|
| `TestAWipedSeatThatReachesOneReplicaGetsEveryPartWhateverItsDiskDoes` | The old tests left a replica on a bad disk without the recorded state. Here that stays in memory when its files are deleted. | `TestAWipedSeatGetsEveryPartFromAReplicaThatRestartsWithoutThemOnABadDisk` has the same four disks. It passed at once. |
| `TestAnOperatorGivesUpABlockThatNoReplicaHasPruned` | The check that the floor holds after all have restarted. | It is back, with and without `keep_from`, and passes. |
| `TestAFloodOfOneUplinkHelpsNoLieOnALedgerWithNoBeacon` (bug 112) | It calls the roll by hand, and its companion checks only `init`. Only scripts showed that a running replica applies the rule. | `TestLoopbackDoesNotExcuseARealChainFromNamingABeacon` runs real replicas, and found [bug 746](bugs/bug-746-loopback-waived-the-beacon.md). It reads `/readyz`; the ticks are still counted only by `tools/peerfaults/no-beacon`. |
| `TestABidThatBeatNobodyDoesNotSetTheRate` | Nothing, but one bid is too few to reach the new rule. | A crowd of unpaid bids found [bug 744](bugs/bug-744-unpaid-bids-set-everybodys-tip.md). |

## Weaker by design

- A consent does not outlast a restart, so a power cut during a real chain's founding or recovery needs the command again. The heirs say so in their names, and keep all 260 moments of the cut.
- A key that was replaced since the backup is refused only with the authority's record. No disk knows of it, so nothing else could refuse it.
- With no index, a cut file may now be a reported gap and not a lacking block. The heir counts every lost block, has two more faults, and adds a restart.
- A disk that `a70a977` pruned and that has no note now waits for `keep_from`, where it used to guess its floor.
- No heir measures the queue on a borrower's link, which had to stay under 100 ms. Each peer is now paced to a fifth of the link by the kernel, which the simulated network does not model.

## As strict

- **Bug 37.** The marked test demanded what the argument rules out. One heir has both of its faults, and the other plays the case that looks the same, and fails if a gate opens.
- **Bug 426.** The heir keeps the 25 ms and the 100 ms, and tries twelve layouts. Stored chains must still open, so `Validate` could not be the place.
- **Consent.** The heirs of bugs 423 and 441 keep their disks and restarts. They also force the old consent on gates that would refuse it, which is stricter.
- **Bugs 550, 571 and 574** keep their faults, and demand the parts within a time or a share. The one of bug 571 would pass from memory, but `TestAReplicaThatCanCallNoPeerGetsANewState` cannot.
- **The rates.** The two marked tests keep their bids and their figure.
- **The scripts** for founding and restoring keep their faults. `founding-from-copies.sh` now also fails if `kestrel found` succeeds. That one and `runbook.sh` were run, and pass. The others were only read.

The deleted tests of words and of loans were checked only against the heirs that the journal names for them, since their mechanisms are gone.

## What the same reading found in the code

Bugs 740 to 746. These guesses were wrong: that a state held only in memory counts towards a record, that a hung disk holds the ledger's lock which a seat's download needs, and that a head from before a restore outranks a live one.

Two trials on real processes found nothing more. A chain of `1bacc1fe` was upgraded, backed up, and restored ten times, with a replica killed up to 0.2 s into each `kestrel recover`. Four times the command asked to be run again, and each time all five came back.
With 3 million accounts and nearly empty inboxes, each replica's memory peaked at about 510 MiB. Full inboxes were not tried.
