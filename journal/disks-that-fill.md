# Disks that fill refuse users first

**The problem.** Every replica stores the same blocks, so their disks fill together, and a replica whose disk is full stops. At 10,000 withdrawals a second that is 320 GB a day. Users could so stop every game and payout, with no way to go on until an operator came.

**Whose disk counts.**

| option | why not |
|---|---|
| That of the replica which takes the move. | The client asks another, and the block reaches the full disk all the same. |
| The leader's. | A leader with a large disk would fill the others. |
| Any replica's. | One small or cluttered disk would stop all users, though the ledger promises to survive two dead replicas. |
| A majority is short. | With two replicas down, one short disk is already the end. |
| **Some running replica is short, and those that run with room are no majority.** | Chosen. Two small disks may still fill and stop, which `DiskFilling` and `DiskNearlyFull` announce. |

Each replica asks its peers every 2 s. One that does not answer, or whose disk hangs, counts as neither short nor roomy. Each replica decides for the moves that it takes, so no rule and no block changes. One that cannot hear the short replicas goes on taking moves.

**The reserve for games** is two epochs' longest games and payouts (2.2 GB), and 3 GB for snapshots, compactions and the moves that the pool already has. Empty blocks and new games go on using it, so it buys time and not safety for ever.

**Refusing everyone would be an attack of its own.** Whoever paid to fill the disks could stop all withdrawals until his blocks were pruned, 30 days later. Pruning early would end that, but it deletes history that the operator asked for, and lets him shorten the time for which a reference guards a payment.
So paid moves are refused sooner, and free withdrawals keep room for eight by each of 2^23 accounts. The pool rations those, so it takes days to use that up. A small disk gives at most a twentieth of itself to both reserves, or a trial on 2 GB could never pay.

**The size that a replica asks for** was that of full blocks, which came to 95 TB once blocks held 49,152 moves, so the alert fired for everyone. It is now that of the worst games, ordinary use and one exodus. Nearly all of its 3.3 TB is liars who burn every bond in every window. `TestTheRunbookAsksForTheDiskThatTheConstantsNeed` holds the runbook to that figure now.

**What is let through.** The game's moves, and two moves of the users' lane that a seat may need: a stake of at least a bond, and its free rekey. Paid rekeys and small stakes are refused, since a lying seat could use up the reserve with those for a cent each.
Many moves of one sender all seem free until the first is saved, so a replica lets through only one in 32 blocks.
A move that was saved before still gets its receipt. The refusal is `unavailable`, after which every client sends the same move again.

`TestDisksThatAreNearlyFullStopUsersButNoGame` confirms an epoch while payments are refused. `TestAReplicaSaysOnceThatItsEmptyDiskIsTooSmall` moved to package `room`, with the same sizes.
