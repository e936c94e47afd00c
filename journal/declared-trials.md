# A trial is declared, and not guessed

**The problem.** A trial may have quick blocks and no beacon, and a lie can then win. The code guessed which chains were trials. `init` went by the look of an address, and a running replica by its peers' boot ids and by where
its seats called from. A real ledger behind a proxy or a NAT passed for a trial ([112](bugs/bug-112-one-uplink-before-most-replicas.md), [426](bugs/bug-426-rounds-shorter-than-the-round-trip.md)), and a trial with
a public neighbour did not ([331](bugs/bug-331-a-neighbour-ended-the-trial.md)). Users could not see which kind they were on.

| option | result |
|---|---|
| Better guesses | Nothing that a replica sees tells namespaces from containers on a private network. |
| `init` writes `trial` whenever the timing is unsafe | A slip in `--set` would turn a real chain into a trial, and beacons are not covered. |
| A setting of each replica | Users cannot check it, and it can change under them. It stays for chains that are too old for the field. |
| **A field of the genesis, set by `--trial`** | Chosen. It is part of the chain's id. It is left out when false, so stored chains keep theirs. |

`init` still takes a chain whose addresses are all on loopback for a trial, since that is how everyone first tries it. It says so, writes it down, and has `--no-trial`. Any other chain needs safe timing, and beacons or `--without uplink`.

At first a seats' port on loopback still excused any chain from naming a beacon, so that stored devnets would start. A proxy could hide behind that, which was [bug 746](bugs/bug-746-loopback-waived-the-beacon.md).

**What it costs.** A script that runs `init` on private addresses with no beacon must add `--trial`. A stored ledger on one machine with no beacon must list `uplink` in `without`.

## The tests that changed

| was | its heir |
|---|---|
| `TestNoRoundIsShorterThanThePromisedRoundTrip`, marked | `TestOnlyADeclaredTrialHasRoundsShorterThanThePromisedRoundTrip` |
| `TestAFloodOfOneUplinkBeforeMostReplicasHelpsNoLie`, marked | `TestAFloodOfOneUplinkHelpsNoLieOnALedgerWithNoBeacon` has the same bursts, and `TestAChainIsATrialOrNamesABeaconOrTheException` says which chains get that rule. |
| `TestALedgerOnOneMachineIsATrialOnlyUntilASeatCallsFromTheInternet`, `TestACallerOnOneOfTheMachinesOwnNetworksHasCrossedNoUplink` | `TestNoAddressExcusesALedgerFromNamingABeacon` |
| `TestAChainThatIsTooQuickForADistantValidatorTakesTheOperatorsWord` | `...MustBeDeclaredATrial`, which also refuses private addresses |
| `TestFourReplicasGoOnWithoutOneThatIsGoneForGood`, marked | See [bug 37](bugs/bug-37-four-replicas-wait-for-the-fifth.md). |

Tests and scripts that were taken for trials now say `--trial`, or name the exception. `no-ticks` founds a real chain with the exception, and restarts without it where a seat's call used to end the trial.
`no-beacon` plays a genesis without the field. `flooded-link.sh` founds a real chain with `MACHINES` or `INTERNET`.
