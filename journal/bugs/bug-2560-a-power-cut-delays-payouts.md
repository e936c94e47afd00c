# Bug 2560: after a power cut, payouts wait a window though every seat signs

Mended in edition 5, by [witnesses](../witnesses.md). Editions 0 to 4 are frozen, and still wait. It broke P83, which promises a payout in 4 to 8 s. The rest of this entry is from before the witnesses.

**Found by** the lead developer, comparing the cost of [bug 2013's fix](bug-2013-old-images-with-no-flag.md) with the frozen promises.

**Cause.** After any outage of a majority the roll says "restored", and the rules take no agreement for a window of ticks.

**Why the replicas cannot skip that wait.** Cut the power, and take images of all disks. In one case the replicas just start again.
In another they run on, the honest party replaces a stolen key or takes another seat, and then the images are put back. Both starts read the same bytes, and get every signature that those bytes ask for.
P83 wants an agreement in the first case, and the same agreement is a theft in the second.

| way to tell them apart | why not |
|---|---|
| The outage was short, by the clocks. | One lost block can hold the new key. |
| Validators remember later heads. | The old list has none of the honest party's keys, so its silence shows nothing. |
| Owners vouch for their keys. | It was built, and [let a lie be agreed](bug-2420-a-thief-vouched.md). |
| A note of the last block in the machine's memory. | It would cover crashed processes, but no power cut. |
| A flag which says that the disks are intact. | Left in a unit or an image, it brings bug 2013 back. Naming a height does not help, since the images above have that height. |
| The authority signs that for the five processes that now run, as it does for `recover`. | That is safe. But it can come only after they have started, and their first block has begun the wait by then. Holding the gates for it would halt the ledger until someone came. |
| The leader keeps the wait by itself, with no roll, until that signature. | A leader of an earlier release would agree at once. |

**What is left.** A new edition of the rules could let that signature end the wait. In editions 0 to 4 only ticks lower it. That would also end [bug 2204](bug-2204-an-outage-with-no-beacon.md)'s wait, but keeps P83 only from the moment that someone signs.
Only the vouching was built. The other rows are reasoning.

**A tester's objection.** The argument stands only if all state is in the image. Two ways need no edition: a counter outside the disks that is raised before each change of seats, or a timed wait at the gate for the authority's signature, which operators would opt into.
[outage.pml](../../proofs/outage.pml) models those and two more. None was built.

| excuse for skipping the wait | in the model |
|---|---|
| Every seat attests to the history. | It fails, since only the stale list of seats is asked. |
| Two replicas that ran on attest to it. | It fails, since the lost rekey need not have reached them. |
| The outside counter agrees. | It holds only if the counter outlasts the old images, must answer, and holds up every change of seats. By reasoning, its outage would then block rekeys (P57), and older leaders would not raise it. |
| The authority states it. | It holds only if the statement names these boots. That takes the offline key after each outage, so it does not keep P83. |

**Test.** With a window of 16, the first agreement came after 18 blocks. `TestPayoutsResumeAtOnceAfterAPowerCut` now wants a settlement within four.
