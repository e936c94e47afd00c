# Bug 1840: full disks kept a seat short of a higher bond

**Seen.** A council raises the bond by half, and `kestrel amend` tells each owner to stake the difference. While the replicas' disks were nearly full, that stake was refused.
The notice ran on, and one free withdrawal brought in the new terms. An honest seat without a whole spare bond could then make no claim, while a liar who had staked earlier could. We found it by reading.

**Cause.** [The guard](../disks-that-fill.md) let through only stakes of at least a bond, so that nobody could make many. That is all that a seat needs, unless the bond changes.

**Fix.** It also takes a stake that brings a seat up to the bond in force, or to the announced one. Each sender gets one such stake, or one free move, in 32 blocks, since many at once would each seem to be needed.
Unstaking is refused meanwhile, so nobody can repeat it without losing a bond.

**Test.** `TestFullDisksLetASeatStakeUpToAHigherBond` runs the guard over a real ledger, during the notice and after it. Both cases failed before. It does not play the theft.

**What is left.** Payments are still refused, so the owner's account must already hold the difference.
