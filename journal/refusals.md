# Four faults in the rules

## A refusal must leave no trace

The leader tries moves that never reach a block. If one changed anything, the leader's result would differ from every
replica's, its own included, and all would stop at that block for good. No rule did so, but only habit prevented it:
checks and changes were mixed in methods of the draft.

| option | why not |
|---|---|
| Roll back to a savepoint after each refusal. | It undoes only the changes that were logged, and a forgotten log entry is the likeliest mistake. |
| Have the leader apply its block before proposing it. | It finds the fault, at twice the work, but the chain still makes no block. |
| Checks as methods of the ledger, effects as methods of the draft. | A method of the ledger can still write to it. |

So a check is a plain function of `view`, an interface whose methods return only values. It returns a reason, or an effect,
which takes the draft and returns nothing. The game has the same split. An epoch's unpaid pages became a string, since a slice
in a returned `Epoch` would have been a way back in.

## A record names its epoch

The outbox is never cleared, and a guest that faulted at its first instruction had one withdrawal paid three times. Clearing
the outbox between epochs would need a new rule in the judge. A record of 32 bytes would double every payout. A status needs
only a byte of its word, so the epoch takes the other three. They repeat after 1,900 years of hourly epochs.

## An escrow that is short

A page that the escrow could not cover was refused. So only the leader knew why it was unpaid, validators sent it in every tick,
`MovesNotLanding` blamed censorship, and the status blamed validators. A replica cannot read the page from the confirmed state,
which is uploaded after the pages are paid. Nor can it add up the requests, since an overdraft of any size costs a cent.

So the first proof of such a page is taken, pays nothing, and notes the sum. Every replica then knows the shortfall, and the
page is not due again until the escrow covers it. Rejecting its records instead would keep the chain going, but would take
innocent users' money for good. At first a page's sum could grow between its two proofs, if someone opened the account that
an invalid record named. A recipient must now exist at the confirmation.

## An epoch that stays open

While nobody claims an epoch, the next cannot close, and runs out of room. Then 65,536 tipped withdrawals cost nothing, since
none was ever taken, and they kept a rescuer's stake out of 100 empty blocks. The cause was one queue for moves that need different
things. Withdrawals now have their own, and the pool no longer tries every one of them in each block.

The inbox kept steps for later withdrawals, but not places, so with `block_moves=20000` transfers filled it in 210 blocks. A limit on
`block_moves` would forbid the larger blocks that a bank run needs. Keeping places in every epoch would, at the reference constants, shut
deposits out from block 766 of a full one. An epoch that fills closes early unless the one before it is unsettled, so places are kept only then.
