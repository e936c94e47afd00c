# Bug 2105: lost places outlast a stolen key

**Found by** the tester of the core.

**How it showed.** A thief of the playing key burnt 16 of a seat's 17 bonds. With a fresh key and a bond, the seat could not claim, and a lie won.

**The cause.** One key could use up all that the seat is allowed. A burnt bond keeps its place in the quota until the epoch that was then open is paid, and that needs a claim.

The same mistake had a second form, which needs only the advised single bond. A seat moves one bond into each epoch. Once the thief had made those moves, the fresh key's bond could not follow the pending epochs.

**The fix,** in edition 4. A key other than the owner's may take only half of the places that were left when it was named, or what an honest key needs if that is more.
A seat may move a bond into an epoch again, for [a ninth of a place](bug-2421-a-fresh-key-could-follow-only-eight-epochs.md).
No seat passes `claim_quota`, so no bound changes. The drills' liars play with their owners' keys, and keep their 3,184 lies.

| option | why not |
|---|---|
| A rekey returns one place | Liars can rekey too. With 17 places `request_bound` is 710, against the promised 700. |
| A rekey forgets the seat's moves | Liars would get 7,800 more claims. |
| Keep back only the last place | That was our first guess. Eight epochs can close within the budgets, and the thief can move a bond into each, so the next key needs more. |
| Half the quota for every key | That was the first fix. Two thefts in a row took both halves. |

**What is open.** Stolen keys take at most 8, 4, 2 and 2 places in turn. So four thefts, all before the first thief's epochs are paid, leave none, at a cost of up to 16 bonds to the owner.
A key that is replaced meanwhile counts too, though it was not stolen, since it hands on its places. The tester of this fix had a false end win with three thefts and two such changes.
With a smaller quota, a shorter history, or more than 9 epochs within the budgets, fewer keys do. A quota of 1 cannot be shared. A chain on an earlier edition keeps the old rule until it is amended.

**Why no rule covers every number of thefts.** The ledger cannot tell a robbed owner from a liar who changes keys. If a fresh key could always claim, one liar could make a false claim after every rekey.
One wait would then meet any number of lies, and their moves could fill any number of blocks. So a bounded wait needs a last place, and a thief can take it.

**The cost.** A validator whose key is not the owner's can lose 8 bonds in one wait, and not 16. An honest one locks one.

**The tests.** `TestASeatWithABondAndAFreshKeyCanClaim` and `TestAFreshKeysOneBondFollowsEpochsIntoWhichAThiefMovedAnother` failed before. Both cases also show on real processes before the fix, and not after.
`TestASeatCanClaimAfterThreeTheftsInOneWait` failed with the first fix. `TestASeatCanClaimAfterFourTheftsInOneWait` shows what is open, and is marked.

**Places that only the owner's key may use** would escape that argument, since a thief of that key has the seat anyway. We weighed that as a policy of the leader, and left it.
The quota cannot grow, so they would be the two that a fourth playing key gets today. After three thefts a fresh key could then no longer claim, and the owner would have to put its own key on a machine that was robbed three times.
An owner who will do that can do it now, by naming its own key in place of the fourth.
