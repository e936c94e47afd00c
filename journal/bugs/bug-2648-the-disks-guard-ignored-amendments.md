# Bug 2648: rations and reserves went by the genesis's constants

**Found by** a reading of the code, as a lead.

**How it showed.** `reserved_withdrawals` was doubled, and `disk_needed_bytes` stayed as it was. The ration of free withdrawals and the room for games come from the same constants.

**Cause.** They were worked out once, from the genesis.

**Fix.** The replica works them out whenever the terms change. Games keep the larger room while older ones are played.

**Cost.** An amendment can now begin rationing, or raise `DiskTooSmall`.

**Test.** `TestTheDisksAreGuardedByTheAmendedConstants` failed before. On real processes the metric now rises. No flood was played under amended rations.
