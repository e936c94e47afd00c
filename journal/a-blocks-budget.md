# A block's budget, and a price for each thing that runs out

**The problem.** Three places each had a formula for a block's size, and a move's kind stood for the room that it needs. Edition 5's votes, pages and purses made both untrue.
A model's tests then halted a ledger for $2,700 ([5050](bugs/bug-5050-a-long-block-ended-each-leader.md)), and stopped all transfers for $41 a block ([5051](bugs/bug-5051-one-sale-stopped-all-transfers.md)).
Edition 5 is frozen, so nothing here changes which blocks are valid.

## The budget

| option | verdict |
|---|---|
| Keep the whole unused lane free of users' bytes | Users get under 8 MiB, and 49,152 of the longest moves take 13.9 MB. It does nothing for slots. |
| Stop adding early pages when the bytes run out | No exit, but each full block delays its payouts. |
| Add pages before the users' moves | They must follow the settlement, which no user's move may follow. |
| The draft keeps the budget, and the leader's ending is set aside before users are served | Chosen. Whoever adds an entry draws on it, so a future kind of entry cannot be forgotten. |

A draft that is replayed has no budget. The ending is 280 KB for an agreement or for settlements and an appendix's votes, the votes in hand, the early pages, and the pages of the block's own epoch.
Those last depend on the users' moves, so they are bounded from the queues, at most 65 slots. What the block turns out not to need goes back to the users.

**A refused block.** The budget should make that impossible. If it happens, the leader answers that block's moves `busy`, halves the users' bytes for its term, and builds again from the same lane.
Ending the term was the other option, but the next leader would be sent the same moves.

**`FitsLog`.** The longest move in every slot, beside a full lane, would be 22.3 MB, so the default chain cannot meet that. It now asks that every slot hold the longest move beside an empty lane, which allows 60,524.
The old bound stays too, and is the only one that a replica applies to a chain that exists.

## Queues

The ledger states a move's needs, and after a refusal which resource it lacked. A queue stops only when its least move would lack the same. Otherwise the move is passed, and so is any that needs as much, without a try.

## Prices

The log carries five rates, and the last release cannot read an entry with more. So there is no new field.

| resource | the bids that set it | stated in |
|---|---|---|
| slots, bytes | all paid bids, from the lowest up until the waiting move would fit | `slot` |
| sales | the 4,096 that were taken | `withdrawal_slot` |
| places and the guard's bytes | all that took places, but for the reserved withdrawals | `transfer_slot`, `call_unit` |
| fuel | the cheapest quarter of the steps that the last eight blocks took | `call_unit` |
| an epoch's deposits | none, since no bid helps | the limit `epoch_deposits` |

So ordinary withdrawals are told the sales' price too. Before, every move was. The clients [ignore it while `slot` is 0](bugs/bug-5460-withdrawals-tipped-the-price-of-sales.md).

**Wrong guesses.**

- For fuel, the lowest bid taken: one tiny call with no tip hides the price. The highest: one tiny call with a high tip sets it. So bids are weighed by their steps, and under half a block's fuel sets a rate of only 1.
- That winners must hold all of a waiting move's need before they count as having kept it out. 1,451 transfers kept out a deployment of 2,501 places, at a rate of 1. They now need hold only what the block lacks, or a quarter.
- The property test found that sales went first by a count of moves, whatever the slots and bytes of the higher bids ([5241](bugs/bug-5241-sales-passed-higher-bids.md)).
- It also found that the low bids which fill the gap left by a deployment set `slot` too low for the next block.
- It first asked that a bid at the rate get in whenever the inbox's room had not fallen. When that room rises, bids that waited for it fill the slots, and `slot` is a block behind.
  Counting them sooner would let bids that are never paid raise everyone's rate, which was bug 744. So that stays, and the test probes only while the room is unchanged.

## The test

`TestRandomMixesOfMovesVotesAndPages` and its long form play 60 seeds, on five shapes of chain, with 200 seats, three assets and 13 sorts of move.
A second draft tries each move that a block left out, so the test does not rely on the pool's own account of what was lacking.

## The cost

Processor time for each move, in µs, by turns on a crowded machine. The differences are within the noise.

| benchmark | before | after |
|---|---|---|
| `Exodus`, admit | 2.66, 2.55, 2.76 | 2.34, 2.61, 2.27 |
| `Exodus`, build | 4.05, 3.91, 3.95 | 3.64, 3.85, 3.54 |
| `Mix`, admit | 2.97, 2.73, 2.63 | 2.84, 2.50, 2.56 |
| `Mix`, build | 4.51, 3.99, 3.85 | 4.21, 3.69, 3.84 |

## What is left

- Beside a holdout, a drain gives a block about 3,450 places (bug 3782), and a full guard takes no call (bug 5240). Both follow from edition 5's rules.
- Only one limit is named at a time.
- The checker of drills does not yet look for a move that bid the rate and was left out.
