# Bug 2072: the ledger restarted a stake's wait

**Found by** the tester of the core's rules, with `unbond-waits-twice.sh`. An owner unbonded all but $1. When the seat was vacated, much later, that dollar restarted the wait of all of it.

**Cause.** An account had one sum unbonding, and vacating added to it as an unstake does.

**Fix,** in edition 3. An unstake that leaves a seat without a bond takes the rest with it, as the command says. A seat can also be vacated after a burnt bond, a higher bond or a lapse, and its stake is then a sum with its own date.
Joining the earlier date would have been simpler, but a cent that was unbonded in good time would then bring a whole lapsed stake back at once.

**Cost.** A snapshot has a new section while an account has two sums. The account shows their total, and the later date. Older editions keep the old rule until they are amended, since their blocks must replay.

**Test.** `TestOnlyAnUnstakeMovesTheDateOfWhatIsUnbonding`. The script now exits 0, and so does `defender-unbonds.sh`, in which a stipend's cents were what was left.
