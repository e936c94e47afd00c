# Bug 2522: a new leader presumed a shortfall

**Found by** the developer who fixed [bug 2445](bug-2445-a-new-leader-forgot-a-repair.md), as the cost of that fix. A new guest was due, the validator was away, and the leader changed. Withdrawals were then answered `busy`, though nothing had been short.

**Cause.** The ledger keeps no trace of a shortfall that is paid, so a new leader took it that there had been one.

**Fix.** It reads the stored blocks backwards, as far as the last transfer, withdrawal or call, or the end of the notice. It keeps the gate shut only if they hold a top-up, or payouts that needed a later deposit.
A note in each follower's memory would not outlast a restart, and one in the snapshot would [keep older replicas out](bug-2402-a-snapshot-kept-old-replicas-out.md).

**Cost.** No block waits for the reading, but messages are `busy` until it ends. They stay so until the close if one of those blocks cannot be read, and the log then says so.

**Test.** `TestANewLeaderRefusesMessagesOnlyAfterAShortfall`. On real processes, after each replica was restarted in turn, a withdrawal was `busy` before and saved after. It was still `busy` after a top-up.
