# Which terms may be pending together

Every amendment drained the pipeline, so [a new fee cost a second dispute](bugs/bug-2066-any-amendment-can-cost-two-disputes.md). We put each option into `proofs/settle` before changing the rules. Its bound is 10 ticks.

| option | the model | verdict |
|---|---|---|
| Always drain | A wait passes the bound. | The bug. |
| Never drain | A lie is confirmed. | The honest bond moves into an epoch of hostile terms and burns there. The seat is then asked for no moves in the older games. |
| **Drain unless only fees and keys change** | Fees keep the bound. Other terms keep twice the bound, and hostile ones harm no older epoch. | Chosen. |

`Terms.Overlaps` compares all constants but the two fees, so a constant that is added later drains until somebody argues otherwise. `seats` and `rules` drain too, since the bounds and the bonds go by them.
A chain with no pipeline gains no dispute by overlapping, and is left as it was. The model takes hostile terms to burn the bond at once, and leaves out records.

**The number for the rest** is the old bound, two windows and the new bound. There are two uploads because an older state may be the target already. A window for each is an allowance, and is not derived from the size of the state.
The forecast never names a later block. The checker counts the usual bound from the epoch's real close, and never allows more than that number.

**A wrong guess.** We thought that validators needed no change, since each run fetches its own terms. But a head names only the newest confirmed epoch's terms.
When those changed, every replay of an older epoch was stopped and begun again, which could have doubled a wiped validator's recovery. Runs now compare the terms that each name leads back to.
