# Bug 2521: a thief stalls a repair that clears scratch

**Found by** the developer who fixed [bug 2300](bug-2300-a-notice-ran-while-no-call-had-room.md), as the cost of that fix. On real processes, a few large calls in a shortfall left such a notice at 20 of 20 blocks.

**Cause.** The notice stands still while no large call has room, since users need calls to take their holdings out before those are cleared. Nothing is recorded in a shortfall, so no room comes back.

**Open.** No policy of the leader both ends the notice and lets every user leave:

1. In a shortfall the rules admit at most one epoch's steps in all, since a validator without a disk must execute them in time.
2. The leader cannot tell a thief's call from that of a user who is leaving. So any share of those steps that users can get, a thief with enough accounts can get.
3. Once they are gone, a user who still has holdings loses them if the notice ends. Otherwise the repair waits.

| option | verdict |
|---|---|
| Keep room for one call, as for a withdrawal | The notice would run while nobody can call. A balance outlasts the repair, but holdings do not. That is bug 2300 again. |
| Release the steps evenly over the notice | A thief can buy them all before the announcement, and outbid users for each release after it. |

A wait is better than a loss. The council can install a next version that keeps scratch, whose notice does not wait for calls, then cover the shortfall, and then clear.

**Test.** `TestNoThiefStallsARepairThatClearsScratch` is marked.
