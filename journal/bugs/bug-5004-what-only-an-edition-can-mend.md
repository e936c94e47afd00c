# Bugs 5004 to 5008: what the leader's policy cannot mend

A model's review of [the policy of awaited seats](../awaited-seats.md) found 5004, 5007 and 5008, a model's reading found 5005, and a model's test 5006. They are open, and are for the next edition.

| bug | how it shows | the cause | the fix to come | its marked test |
|---|---|---|---|---|
| 5004 | A seat that is 45 ticks behind, or 40 and censored for 90 in each 600, lapses though no epoch was confirmed without it. Liars can then settle anything. | Absence goes by the bucket. | Count absence only while a seat is not awaited. | `TestASeatThatVotesOnEveryEpochInTimeNeverLapses` |
| 5005 | A faulty kernel makes yen, and they are paid with no brake. | Validators add up only the dollars in balances. | Add up every asset, and what applications hold. | `TestAValidatorBrakesWhenTheEscrowIsShortOfAnyAsset`, which has no application |
| 5006 | A seat that is staked before the first close has a veto with no validator, and the first withdrawal waits a window. | With no epoch closed it is not late, so its bucket is filled. | Fill it only after a vote. | `TestASeatThatJoinsBeforeTheFirstEpochHasNoVetoUntilItVotes` |
| 5007 | A returning seat that is 65 ticks behind, and loses both budgets just then, stops being awaited. | The epoch of its last vote is pruned, and the ledger keeps no other trace of when that closed. | Keep one bit for each seat. | `TestAReturningSeatIsNotDroppedBecauseItsEpochIsPruned` |
| 5008 | A validator that has an alarm, and has been passed over, gives no vote on a quiet chain whose newest state it has only fetched. | It cannot tell that from having miscomputed, which would cost users a window after each record. | Not settled. | `TestAValidatorWithAnAlarmCanBeAwaitedAgainOnAQuietChain` |

Until then, `SeatAbsenceRising` pages the operator of a seat that is on its way to lapsing.
