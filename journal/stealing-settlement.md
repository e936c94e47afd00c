# Trying to break continuous settlement

Someone who had not written [its rules](continuous-settlement.md) read them in order to break them. No daemon plays them, so all of this is about the ledger and the simulator.
No theft was found, and no way to make money or to burn the honest bond. Two stalls were, and one change to hourly chains.

- [850](bugs/bug-850-high-bits-made-an-epoch-late.md): an hourly chain gave another reason for refusing an epoch with high bits.
- [851](bugs/bug-851-epochs-outran-the-ticks.md): after a stretch with no ticks, closes stopped for up to two windows.
- [852](bugs/bug-852-closes-outran-the-claims.md): some valid constants broke their own bound.

## Have hourly chains changed?

One throwaway driver was built against `1bacc1fe` and against today's ledger. It played 300 chains of 300 blocks, with about 295,000 random moves of all twelve old kinds. It had shortfalls, wrong records in headers,
withheld ticks, reloaded snapshots, and epochs such as 0 and 2^64 - 1. It compared every reason, and the bytes of every block, snapshot and frozen snapshot. Only bug 850 differed, and now nothing does.
Splits and proofs came from seats, since [taking them from anyone](hearing.md) is meant. The guest had the first contract, and no move had a quote or a reference.

With 3,184 lies, drafting and applying an empty block takes about 90 µs, where it took 30. A block of 199 claims takes 37 to 39 ms, where it took 35. Those are single runs on busy cores.

By reading: a roll or an agreement now decodes wherever a move does. An envelope refuses it, a seat's answer must have the name that was asked for, and `Try`, `Screen` and `Lead` all refuse it on an hourly chain.

## The review's holes, against the real rules

| hole | result | by |
|---|---|---|
| 1, a signature confirms ancestors; 5, a parent named by its span | closed | `TestAFalseHistoryWithTheTrueEndGainsNothingFromItsChild` |
| 2, a restore brings back a stolen key | closed, if the leader says "restored" | `TestNothingIsConfirmedEarlyForAWindowAfterARestore` |
| 3, the last awake honest seat leaves | closed | `TestALeavingSeatIsWaitedForAndMayEndorseUntilAWindowHasPassed` |
| 4, "absent" taken from reports | **left to the replicas**; the rules believe any roll | reading |
| 6, a second bond to catch up | closed | `TestOneBondMovesDownTheTruthWhoeverPostedTheClaimsBetween` |
| 7, seats vanish in mid-game | closed | `TestABurntBondKeepsItsPlaceAndItsSeatUntilTheEpochThenOpenIsPaid` |
| 8, a confirmation in mid-round | `Follow` survives it; **no replica uses that yet** | reading |
| 9, the guard holds up saved requests | closed for the load; **the count of epochs still did it** (851) | a new test |
| 10, the previous state goes too soon | closed | `TestThePreviousStateIsKeptForAWindowAndNothingIsRecordedMeanwhile` |
| 11, no slack for pages | holds at the reference constants with moves of 2 ticks, bursts of 210 at three phases, and no lies; **not for all constants** (852) | a new test |
| 12, a shortfall | closed | `TestEpochsArePaidStrictlyInOrderAndATopUpCoversTheOldest` |
| 13, providers | `Exposure` is right; **the rest is not built** | `TestAProvidersExposureSumsEveryUnpaidEpoch` |

The named tests are the builder's. They were read against each hole, and run.

## Attacks that failed

These were argued from the code. Besides, 600 runs of the ledger's random test and 1,500 stretches of the simulator with a new seed broke nothing.

| attack | why it fails |
|---|---|
| Replay an endorsement, in another epoch or after a restore. | It signs the ledger's own start and inbox. |
| Name the honest playing key as one's own. | That lends only signatures of the truth. |
| Rekey, stake or claim after the agreement is checked. | No entry may follow it. |
| Make the honest seat dormant while nothing is unpaid, or by turns with a second honest seat. | Those ticks are not counted, and one block wakes a seat. |
| Move a bond off a lie, and have it freed. | It moves only to descendants, which lose in the same block. |
| Have a game dropped with a bond in it. | Games are dropped after the block that burns all their bonds. |
| Have a winner below a loser confirmed. | Its id has the loser's serial, so it is never the root. |
| Burn a bond early below a standing lie, to use its place twice in one wait. | The rival that beats it takes a place too, so nothing is gained. |
| Overflow the serials, or grow the tree by changing seats. | A bond that entered an epoch holds its place until that is paid, and a seat with lost places is not vacated. |
| Hold a seat with no money, by staking again before it is vacated. | The money is then unbonding, and as locked as a stake. |
| Pay a page of a pruned epoch, or out of order. | They are `duplicate` and `early`. |
| Pay withdrawals out of later epochs' deposits, and then have those refunded. | `escrowFor` leaves them out. |
| Fill the guard so that no target is named. | A target needs a quarter, and the guard begins at three. |
| Have a record paid again after the wrap. | Pages that an epoch writes are noted whole. A guest that writes beyond its own pages is not covered. |
| Find a refusal that writes, or a field that undoing or a snapshot misses. | Every new field is in the counters, a remembered epoch or an undo, and in sections 3 and 4. |

## What is left, and only argued

- **Lost places outlast a rekey.** If a thief of a playing key burns a seat's whole quota, that seat cannot claim until the epoch then open is paid. That may be 19 epochs, where on an hourly chain it is one game. It takes a stake of `claim_quota` bonds.
- **A holdout keeps the honest bond moving,** so it is never free to unstake. Its owner must stop the validator's claims first.
- **A queue of 32 unpaid epochs** takes 64 ticks to pay, which the bound hides inside the window. A chain with a much shorter window, and `close_blocks` below `ticks_per_move`, may exceed its bound.
- **`LongestTurn` sums over all games,** false ones too, though a backing follows one path. With thousands of games it no longer limits a round's debt.

## The changed tests

| change | verdict |
|---|---|
| `compareLane` excused `OverQuota` after any page, on a pipelined chain. | It was wider than needed. It now excuses only a seat that has lost places. |
| The world's own account of the epochs. | Sound. It learns stamps from the messages and pruning from `OldestKept`, so the tests of those two must hold them, and do. On an hourly chain it is as strict as before. |
| The simulator lets one block in eight through while all is paid. | It hid a gap in the stated budget, and no bug in the code. See below. |
| A split needs no seat, in the ledger's test and the checker. | Sound. The pool still refuses one, and the checker still reports a stranger's split or proof. It allows a seat that left during the game. |
| `TestANewLeaderAsksTheSeatsThatWereConnectedToIt`, `wiped` | Sound. `wiped` still cannot pass on a head with no message. |
| Four tests that always use relays. | They are unchanged for relays. `TestNoHarmToItsLinks…` has the same limit on ticks, but does not ask for a new leader, and has no case in which the links are only slow. |

An attacker who cuts the honest seat off whenever all is paid does stop a chain that records every epoch. On an hourly chain that is beyond the budgets, which count every tick of the hour.
The sliding budget counts only ticks in which something is unpaid, so the protocol now also asks for time to upload. A pipelined chain survives that attacker in 750 stretches, but the simulator's uploads take one block.
`TestCuttingTheHonestSeatOffWhileAllIsPaidStallsNoPipelinedChain` holds both results.
