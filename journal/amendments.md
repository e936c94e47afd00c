# Amendments

## The problem
A wrong fee or a bug in the guest meant founding another chain, and nothing could carry money to it. For a new user that was the first reason not to adopt the bridge. Stored chains also had no way to become continuous.

## What was chosen, and what lost
| question | chosen | lost, and why |
|---|---|---|
| When do terms change? | As an epoch opens, after the notice. | At a height: one inbox would have two guests. |
| Several pending epochs | The first epoch of new terms waits until all before it are recorded. | Mixed terms: a bond that moves has no defined size. In a merge of two prototypes a lie won the last hourly epoch after 101 ticks, where its terms allow 210, because the open epoch's `dormant_ticks` applied. |
| Which constants does a rule read? | Two sets, `Constants` and `Played`. | One blended set needs no care from callers. But it would be continuous with a `dormant_ticks` of 0, which is that same theft. |
| How does a guest enter the state? | Inside its first epoch. The judge swaps one subtree, for 160 more bytes in the first 64 witnesses. | The ledger computing a new start needs the old end to be confirmed, and a proof from somebody. |
| Where is the image? | On the ledger, in up to 32 pieces, each named by address and SHA-256. Any bytes make a valid image, so none can turn out bad at its last piece. | In the move itself it had at most 32 KiB. An ELF file would freeze its parser into the rules. An upload would need a gate rule and a place in backups. |
| How does a node learn an old epoch's terms? | Terms name the ones that they follow, so one hash leads to all. | A field in every annal and head. |
| The serial | Exactly one more. | Any higher: a thief of a quorum could use the highest, and nobody could cancel. |
| Which lane? | None. One such move a block, with no slot. | The game's, as in the prototype: a council could fill it with cancellations and stop the clock, which is a pause. |
| Who is paid? | Named defenders, a fixed sum a block. | Fees shared among signers: one execution serves 199 seats, and $3.5M a year of fees beats $2M of interest, so squatting would pay. Pay for each block with something unpaid would reward holding out. |
| Who lapses? | A seat that the rolls list as absent. | One that has claimed or endorsed nothing: liars post each true claim first and hold out, and the honest seat goes in a week. |

## What is fixed
With a prototype, lowering `move_lifetime` from 1,000 to 100 applied one payment twice, at blocks 1 and 800. The sizes of blocks, lanes and histories are built into the hearing's timing and the log's limit.
The design let `unbond_blocks` change, and kept the genesis's as the notice. Fixing it is simpler, and keeps a council from locking stakes.

## Holes found while building
- **Fees.** A signed move does not name its fee, and `move_fee` could have risen to $43M. With stipends, that took the ledger balance of anyone whose move was on its way. One amendment now raises it tenfold at most, or to $1.
- **An endorsement first covered only the terms' hash.** A head from an old replica key could give true inputs and a false first epoch. The validator would skip the installation, and sign a false span that the ledger took. It now covers both.
- **Silence outlived its terms.** 200 silent ticks are within the old budgets, and would make a seat dormant at once under a `dormant_ticks` of 100. It is forgotten at the switch.
- **The guard counted the last hourly epoch,** which may hold all of its 64 MiB, and would have admitted nothing until that was recorded. An epoch that drains has no backlog.
- **A leader's first block has no roll,** so a plain counter of absence would restart at each election. It takes two unlisted blocks in a row. To deny the honest seat those, liars must keep it out of half the ticks, and the budgets allow 35%.
- **A stipend that stopped at the first listing** could be cut by censorship within the budget. It stops only beyond `dormant_ticks`.

A wrong guess: a test had a liar install the running guest a second time, and expected it to lose. That guest ends each epoch as it began, so the history was the true one.

## Costs
Every image that was ever in force stays in the snapshot, so that a watcher can audit from the genesis. At most that is 1 MiB a week. Today's guests have a few KB.
The first epoch of new terms can wait for two records. Until [bug 1366](bugs/bug-1366-a-switch-stopped-withdrawals.md), each of those waited for a window.

## Defenders on real processes
`tools/repro/defenders.sh` plays them with a window of 60 and a `lapse_ticks` of 240. Two liars post true claims first, lie and sign nothing. Both honest validators are killed four times.

| chain | the absent seat lapsed after | the honest seats | the stipend |
|---|---|---|---|
| pipelined | 261 blocks | kept | exact in every block |
| continuous, no pipeline | 250 blocks | kept | exact in every block |
| hourly | never | kept | none |

**No liar can make an honest seat lapse, with or without a pipeline.** Absence goes by rolls and counted ticks alone. Every counted tick that fails to clear it is listed, or follows a listed one of its own.
So it grows without end only if the seat loses half of its counted ticks, and the budgets are less than one window in two. An hourly chain has no rolls, and may not set `lapse_ticks`.

The other side of that: only counted ticks count. On a chain that is mostly idle, an absent seat takes far more than a week to lapse, and its stipend stops later too.

A wrong guess: the script first expected that strangers would find no seat after the amendment. But each new defender adds a seat, even one who has a seat already.
An hourly run also failed because no liar had posted a true claim first. There the honest validators now miss the first close, and the check is unchanged.

## Tests that changed
The ledger's test world now has an authority, counts locked bonds by `Played`, and leaves amendments and pieces out of its count of slots and its comparison with the work list. Its model names a game by the terms of the epoch before. No assertion about any other move changed.
