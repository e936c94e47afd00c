# Attacking offers, the guard and idle probes

Someone who wrote none of [the offer](the-offer.md), [the guard](sustained-rate.md) or [the idle probes](idle-probes.md) tried to steal through them, or to outlast a bound. No theft was found.

## A drain hid the old epochs from the guard (bug 3780)

While an amendment's first epoch drained, the guard counted only that one. The reason given was that its game starts from the state just before it.
But a validator that is wiped shortly before that record starts from an older state, and keeps to it. It must fetch the old epochs and the new one, and each had a guard of its own.

These plays are of the ledger's rules alone, at the default constants, beside a holdout. They offer 24,000 moves a second, and amend `seats` after 320 blocks. A stall is 90 blocks in which no claim, page or record gets in.

| most MiB unrecorded, of 96 | before | after |
|---|---|---|
| the usual mix, and a stall | 90 | 86 |
| transfers of 2^63 cents | 92 | 81 |
| the same, and a stall | **107** | 85 |
| full pieces of calls' data, and a stall | **109** | 85 |

By arithmetic, 109 MiB make the slowest recovery 241 s of its 240, and slow blocks would add more. That alone confirms no lie, since the window has 78 ticks beyond the budgets.

| option | verdict |
|---|---|
| The validator moves to the new state at that record. | No. Liars time the record for when it has nearly finished the old one. |
| Count the old epochs in full. | No. The last hourly epoch may hold all the steps, and would leave no room even for the reserved withdrawals. |
| **Count their weight, and not their steps.** | Chosen. An older edition kept no weights, so its bytes stand in. Those are at most 64 MiB, which always leaves 24. |

Bytes do not cover an older edition's execution, but that overlaps the new epoch's download. This case was only estimated, at 238 s from edition 4. The checker's rule was changed with the ledger's, and by the same hand.

## A drain runs out of places (bug 3782)

The same plays showed a worst minute of **256 moves a second,** even with only 10,000 offered and no stall. An epoch that drains cannot close until the window is over, and has 1.19 million places, which last 60 blocks.
After that it has only the 512 that each block's reserve gives back. Withdrawals keep those, and `Rates` names the limit `epoch`. Older editions' guards stopped traffic sooner, so it never showed.

Handing the places out evenly would give about 1,700 a second, but would slow every amendment, even when all seats vote. Keeping half of them back would give about 700. Both are by arithmetic, and neither was built.
The cause is that only one epoch may wait for the switch. Letting several close with no game would remove it, and needs the proofs of the pipeline again. [The places are now paced](pacing-a-drain.md).

## Idle probes and the bound (bug 3781)

After an idle time a silent seat stops the ticks for 6.2 s, and the rest of a round. That is at most 4 blocks, and the bound of 700 is a sum with nothing left over.

But its rows cannot all be full then. Nothing is pending on an idle chain, so a withdrawal that waits for those blocks is in the first epoch or the second. Claims are made oldest first, so these need 4 of the 16 ticks that the bound allows for missed claims.
A later withdrawal is saved after the ticks have resumed. So at the defaults the cost lies within the bound.

That fails on other constants. Blocks of 500 ms lose 15, and a chain with no pipeline has no such row. Such chains now keep their probes at the full rate.
That includes the devnet, with its blocks of 250 ms, whose idle replica went from 17 GB a day back to 96. With the default block time and budgets it sent 13. Each figure is of loopback's counter, over 8 or 10 s.
Adding the blocks to the bound would have made the promise 710 for every chain, to cover a case that the defaults do not have.

## What held

These drills ran once each on three cores, with the checker on, short windows and quick blocks. Every promise held.

| drill | result |
|---|---|
| Each block pays itself, and the leader is killed every 7 s, 12 times. There are two amendments, twins, a new playing key, four assets, a provider, and seats that join and leave. | 97% were paid by their own block, and none twice. |
| A validator is away until its bucket is empty, and returns wiped while each block pays itself. Later it is paused. | It had its veto back, and users waited for it. |
| An amendment from edition 4, after a record and beside holdouts and 14 lies. The validator and the leader are wiped at the switch, and the validator again while liars vote for a theft. | No lie won. |
| After 38 s of idleness, with blocks of 1 s and a silent seat: 160 lies, the whole censorship budget, a wipe and a dead leader. | The best lie reached 13 of 84 ticks. The second epoch closed 15 blocks after the first, with a spacing of 9. The rule above allows 8 for that. |

An earlier play of the third shared its three cores with two other drills. The leader was starved for 118 s of a wait of 175, and the checker found that wait 2 s too long. It did not recur with less load on those cores.
No link was flooded from an idle start, apart from [the author's run](idle-probes.md#the-watch), and no restore was played beside appendices.

The first attack below has a test, which also offers random messages to both guests. The others were only read.

| attack | why it fails |
|---|---|
| A false offer pads its inbox with empty messages, which leaves the root alone. | The guest reads zeros past the end anyway, so the end is the same. Kept messages are used only if their count matches too. |
| It names another epoch or other terms, so that a guest is installed or not. | The vote signs the epoch, and the terms' name covers their first epoch. |
| It overstates the escrow, to get round the brake. | Only the seat's own connection can bring that vote to the leader. |
| A seat replies at the last moment with a false signature. | It costs what a slow true reply does, 0.6 s, and a block. The leader's log does not name that seat. |
| The wait for an offer takes the leader's share of a recovery's downloads. | Downloads go on during the wait. And no offer is made while a wiped elector leaves an epoch pending. |
| A part of an inbox mixes seeds, so that payments pack longer than they weigh. | Each kind has one seed in an epoch. An asset's messages have the dollars' format. |
| 511 assets make balances longer. | Their supplies add up to 2^64, which `kestrel params` counts. |
| Liars are asked for parts of a state and withhold them. | Every seat is asked for all, and earns its own credit. |
