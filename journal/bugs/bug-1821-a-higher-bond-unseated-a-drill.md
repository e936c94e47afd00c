# Bug 1821: an amendment that raised the bond left a drill with no validator

**Seen.** An `[[amend]]` doubled the bond. No later epoch was claimed, and a stand-in that was to join was refused as `unbonded`.

**Cause.** Every seat of a drill staked by the genesis's bond. A real operator adds to the stake during the notice, and nobody played that part.

**Fix.** Seats stake from the start by the highest bond that the scenario will have. A drill therefore does not test adding to a stake.

**Test.** `TestMixturesOnASimulatedCluster`. The same mixture failed before on real processes.
