# Bug 2421: a fresh key could follow only eight epochs, and a lie won the ninth

**Found by** the tester of the changes to seats, in the first fix of [bug 2105](bug-2105-lost-places-outlast-a-stolen-key.md).

**How it showed.** With `pipeline_ticks` of 20, a thief moved a seat's bond through nine epochs. The next key was `over_quota` in the ninth, however much was staked, and a lie won within the budgets.

**The cause.** Each repeated move took a whole place, and a key had 8. That was enough only at the reference's constants, which were all that `proofs/places` tried.

**The fix.** A place pays for a bond's claim and 8 splits, and a repeated move is only one claim of the same size. So 9 repeats now take one place, and no bound changes.
A seat that may have had a thief repeats a move even if it has a free bond, which would take a whole place. After one theft, the next key's 4 places cover 28 epochs.

| option | why not |
|---|---|
| Refuse such constants | Stored chains have them. |
| A place buys 9 repeats until the next close | Censorship can spread the claims over many closes. |
| Count a repeat until its own epoch is paid | Liars would get repeats back during one wait, and pass the bound. |

**The cost.** A counter for each seat, and a list for each unpaid epoch. A quota below 4 gives a key other than the owner's no place for a repeat.

**The test.** `TestAFreshKeysOneBondFollowsEpochsIntoWhichAThiefMovedAnother` now follows more epochs than the key has places, with one bond and with several. It failed before.
