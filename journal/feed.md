# One feed for each account

**The problem.** `Payments` listed only what reached an account on the ledger. An exchange could not learn of a transfer within Kestrel without
following every block, and a wallet whose storage was cleared showed nothing while its money was in flight. The ledger has the history but no verdicts.
A watcher has the verdicts, but keeps no history, and lacks those of any epoch that passed while it was down.

**Where it is served.**

| option | why not |
|---|---|
| The watcher indexes the blocks itself. | It would need the entries, a second index and a second pruning, and a wipe would lose the history too. |
| The ledger keeps verdicts. | Someone would have to prove them to it, page by page, for every epoch. |
| Each client joins `Feed` and `Verdict`. | One forgotten case credits an overdraft or skips a deposit, in every language anew. |

So the replicas keep the events, and a watcher serves the same call with the verdicts added. Oldest first, it ends its answer before the first
event that it cannot judge, so no cursor that it hands out lies beyond one. Newest first is for people, and leaves the verdict out instead.
An event says what was `received`, which is 0 until a verdict accepts it, so the obvious way to use it is the safe one.

The command and the TypeScript client may be given strangers' watchers. They take the events from the ledger, and only verdicts that all of those give.
At first they took a whole page from one watcher, which would have let it invent payments.

**A gap must have a way out.** Anyone can send a cent to an address while the exchange's watcher is down, and so stop that feed for good. Executing
the old epochs again is no answer, since their states and blocks are pruned. But a watcher always knows the present balances. So a block's height
is a cursor too, and the example settles an address by its balances and goes on from their height. That also gets it past pruned blocks.
The total is then right, but the deposits in the gap are not told apart.

**The answer has its own cursor,** which keeps up with the blocks. The last event's would fall below the floor while an account was merely quiet.

**What it costs.** With transfers among a million accounts, each adds 303 bytes to the compacted index, against 189 without the feed. Indexing a full
block of them takes 20 ms of a core, against 6. The feed's cost under a flood of calls has not been measured.

**Fees.** At first the feed listed none, so it did not add up to a balance. An index must follow from its block alone, and a block did not show them. Whether a withdrawal or a rekey is free, what an account
costs, and how much of a stake was unbonding all depend on the ledger as the move found it. Working those out again in the index would be a second copy of the rules, and would need blocks in order. So the outcome
gives each user's move a charge, for 16 bytes, and the checker's model verifies it. `ledger_in` and `ledger_out` are apart from `received` and `sent`, which mix in Kestrel's money and wait for verdicts.

**Checks.** The example's test killed it 70 times, wiped its watcher and killed a replica, and the money was right. It fails if the order is not saved
before it is sent (39 payments where 25 were due), if the move's amount is credited, or if the watcher passes over a verdict that it has lost.

**A wrong guess.** Checking each signature seemed free. In JavaScript it takes 2.5 ms, where signing takes 0.6, so only an outside signer's is checked.
