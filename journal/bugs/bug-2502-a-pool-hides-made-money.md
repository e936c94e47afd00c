# Bug 2502: money that an application holds hides as much that it makes

**Found by** the tester of the clients, with `pool-hides-made-money.sh`.

**How it showed.** A faulty guest held $6,000 outside the balances, and a thief made $5,000. No alarm stood, and a provider that had approved the guest bought his withdrawal.

**Cause.** Watchers and validators compare the escrow with the balances and the unpaid withdrawals. What an application owes is in its scratch, in a form that only it knows.

**Open. No watcher can tell.** One program can be a faulty pool, whose call makes $5,000, or a sound lottery, whose call pays a prize of $5,000 out of the $6,000 that it took.
The instructions, messages and states are the same, and only what its users were told differs. The first must raise the alarm, and the second must not.

| option | why it fails |
|---|---|
| An alarm whenever a message raises the sum of the balances | Every payout of the example's swap does that. |
| An alarm if it does so with no store to the scratch | A pot need not keep a count, and a real slip stores a wrong one. |
| Let each account gain only what it paid in | A swap's sellers gain what its buyers paid. |
| Have the guest state what it holds | That would work for guests that do. It needs a new contract, and helps none that is installed. |

**Test.** `TestMoneyThatAnApplicationHoldsHidesNoneThatItMakes` is marked.
