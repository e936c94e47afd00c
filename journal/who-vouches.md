# Who vouches

[Testing this](breaking-vouching-and-histories.md) changed when a provider stops, and what a new watcher must say under a trusted guest.

**The problem.** Nine bugs had one cause: "no alarm" was taken for "checked". Five places each decided whether money might be risked. They were the provider's quotes, the watcher's and the validator's status, and the Go and TypeScript clients.
Each reasoned from `ready`, `checking` and an empty `alarm`, and each round of fixes had added a case. All of these were seen on real processes of `fb3032d8`, but for 2253, 2501 and 2801, which had marked tests.

| bug | who passed for having checked | cost |
|---|---|---|
| 3000 | Nobody: `deposit` names no watcher by default. | $66.66, under a guest that had already lost money |
| 2890 | A validator, which never looks at what a guest does with money. | $66.66 |
| 2501, 2667, 2801 | A wiped watcher of a pruned chain, which had no state to check from. | A deposit was signed, and kept verdicts were "not found". |
| 2891 | A wiped provider that had executed the past, and not yet hashed it. | 32 quotes, and $49.88 paid |
| 3001 | A provider whose last loss was over. | $499,370 of $1,000,000, in five rounds |
| 2253 | A provider after a restore from before both its spare checkpoints. | It stopped until its operator vouched. |
| 2002 | A validator that had missed a false history. | It said `ready`, with no alarm. |

## One statement

`whyNotVouching` is now the only decision. `Status` gives it as `vouches` and `doubt`, a quote needs it, and the clients read nothing else. A node that says nothing, as a validator or an older watcher does, has not vouched.
The ledger states `trusted_guest` from `guest.KeepsMoney`, and only with that may a client name no watcher. Both are positive, so an absent field is the safe answer.

| option | why not |
|---|---|
| Have a validator say `checking` for ever. | It ends 2890 alone, and keeps the clients' guess. |
| Need a watcher under every guest. | The built-in guest and the kernel cannot lose a deposit. A lie that has won can, but that is outside the assumptions, and whoever names a watcher is still told. |
| Trust a guest only if every earlier one was trusted too. | It would cover money that an earlier raw guest made and nobody has yet withdrawn. But a chain that has moved to the kernel would need a watcher for good. **So this case is left:** cover any shortfall when such a guest is replaced. |
| Vouch for a pruned chain once all that is kept has been checked. | A guest's loss is not undone by being pruned. The price is that each new watcher of such a chain needs `trust_up_to`, as a provider did. |
| Wait for each new epoch to be hashed too. | On a continuous chain it would never vouch. A false end is seen at once, and a false history with the true end takes no user's money. |

Two holes came to light only when the rule was written in one place. The check of histories could give epochs up and leave no trace, so those now count as taken on trust. And a provider went on buying under the alarm for mishandled money, once that epoch was confirmed.
By itself this part ended 2501, 2890, 2891 and 3000, and the harm of 2667 and 2801. A restarted provider now buys later, by the time that it takes to hash the epochs since its checkpoint. That was not measured under load.

## A provider's loss

It has to stay stopped with an empty disk, so a file of its own would not do.

| option | |
|---|---|
| Read its feed at each start. | That is a page for every hundred events, over 30 days, and says nothing of what is pruned. |
| Count the payouts that fail, as its book did. | A sale and its payout lie in different blocks, so a start between them misses the loss. And the guest's alarm ends at the confirmation, which comes before the payout. |
| **Compare each purchase with its record when the epoch is executed.** | Chosen. It uses the ledger's own test, `Sale.RepaidBy`, and knows at the close. It already buys only once it has executed every epoch, so no loss can be missed. |

The newest epoch with a loss is in the checkpoint's head, so it cannot be lost apart from the cursor that has passed it. A start reads no blocks of the unrecorded epochs, so under a custom guest a provider now reads those for its purchases.
The operator's word is a setting, `accept_losses_up_to`, since that outlasts a wipe. A loss that comes while it runs stops it whatever the setting is, or a large number would switch the guard off.
The script that drained it now gets one round, of $99,879.95, and then no quote. That first loss remains, and only `max_withdrawal` or the kernel bounds it. A loss from before the checkpoint that `fb3032d8` left is not known.

## A state at the floor

A replica cannot work a state out. So the state at tomorrow's floor has to be set aside 30 days before.

| option | states | more blocks kept | |
|---|---|---|---|
| One state, renewed once in a retention. | 2 | up to 100% | It doubles a disk of 4,400 GB. |
| Sixteen, and prune as before. | 16 | none | Up to two days of kept blocks could not be checked. |
| **Sixteen, and prune only up to one.** | up to 18 | a sixteenth, and one record | Chosen. |
| Have a watcher upload it. | 1 | none | The replicas would depend on a node that anyone may stop. |

They lie only on the disk, in `floor/`, and share parts. The store of recorded states holds all in memory, so they could not go there. A replica takes those that it missed from its peers, one part at a time, since the seats wait on its downloader.
Keeping blocks for watchers must never fill a disk. So it is given up while the disk is into its reserve, and when the nearest state is over a quarter of the retention back and more than one record, as after the retention is shortened. The sizes in the runbook are therefore unchanged.
A chain that `fb3032d8` has pruned has no such state, prunes as before, and has one at its floor a retention after the upgrade.

A watcher that cannot go on from its own state takes the newest old state that its log of ends shows it had passed, which costs no trust (2253). Otherwise it takes the oldest, and says so (2667). Damaged verdicts are worked out again from there too.
On real processes, a chain that `fb3032d8` had pruned, with a retention of 20 s, had a state at its floor 55 s after the upgrade. In other runs a wiped watcher found a lost deposit in the kept blocks, and a provider whose checkpoint a restore had undone took nothing on trust.
The old states replaced the two spare checkpoints. We first thought that they did so wholly, but the spares also covered a lost checkpoint (bug 2646). A copy of the checkpoint's head, of 90 bytes, does that now.
Each replica also states its first whole epoch. A watcher used to infer that from feeds, and then try the epoch again in case the keeper had come back between the two (2801). Both are gone.

## A validator's alarm

[The first attempt](bugs/bug-2002-a-won-lie-raised-no-alarm.md) was dropped for two reasons, and both are now met.

- **Memory.** A history could take 896 MiB beside the pending ones. Nearly all of that is checkpoints, which only a game needs. Without them, a guest that stores at every seventh of 2^23 steps leaves 33 KB where it left 34 MB. The changed words of one epoch are still held while it is hashed. A full epoch was not measured. The watcher hashes in this way too.
- **Clearing.** The file `reported-winners` has the winners that the heads named while the alarm stood, and those raise it no more once an operator has cleared it.

We weighed a task of its own that would hash every named winner. It would need its own start state, so a wiped validator would replay the chain twice at once. The existing check does the hashing instead, and gives way to the games as before.

**What is left.** Heads name only the last 32 epochs that waited out a window, and annals hold no spans. So a validator still misses a false history that is older, or that liars agreed on while it was dormant. That needs spans in the annals, whose hashes are frozen. The test for it is marked.
