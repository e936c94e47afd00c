# A shortfall becomes debts

## The problem

Up to edition 4, a page that the escrow cannot pay stays unpaid. No later page is paid and no state is recorded, so epochs stop closing and the inbox gets no new room.
But the repair needs room for its notice and a close for its switch. The leader therefore had a gate with eight flags, which kept a last place, shut out messages, and read old blocks to guess what the leader before it had done.
Six bugs were still open in it: 2214, 2441, 2520, 2521, 2622 and 2892. All have one cause, which is that an unpaid page stops the chain.

## The decision

The page is taken, and its records become [debts](../docs/debts.md). The gate is deleted.

| question | chosen | the other ways, and why not |
|---|---|---|
| What is stored? | One entry of 28 bytes for each withdrawal. | The design had one sum for each payee. That is bounded by the accounts, but an exchange credits a payout by its withdrawal's tag, and would get one event with no tag for many customers. The list is bounded instead by refusing withdrawals at 2^20 debts, which is 29 MB, and what is saved already. |
| Who has them paid? | The block itself, 1,024 at a time. | The design had a move `Collect`. It needs a new kind in both clients, a fee from people who may have nothing, and a program that knows nothing of it would wait for ever. |
| What stage is a debt? | `STAGE_CONFIRMED`, with `delayed` and a new field `owed`. | The review asked for a new stage. It would be number 7, above `STAGE_PAID`, and our own TypeScript client of `fb3032d8` tests `stage < Stage.PAID`. In JSON an old client reads an unknown name as 0. `fb3032d8` already reports a withdrawal that the escrow cannot pay as confirmed and delayed, so every old program does the right thing. |
| What if the escrow covers some debts? | None is paid. | The thief's is the oldest. Shares in proportion would give him nearly all. |
| When do the rules begin on a stored chain? | At the announcement of edition 5. | At the switch, as for every other rule. But the stalled chains are the very ones that have no close left, or no room for the notice. Nobody loses by the earlier start, since it changes only what happens to a page that would not have been paid. |
| When may the operator top up? | Not from a repair's announcement until the old guest's epochs are paid. | Allowing it would pay honest users a week sooner, and is bug 2520. An operator who prefers that can top up before announcing. |
| Do refunds wait behind debts? | No. Their money was set aside. | A refund is owed only if withdrawals of its own epoch took that money. Setting it aside from those too would make debts on an honest chain, whenever somebody deposits and withdraws in one epoch. |

Two debts of 2^63 would wrap to 0, so the sum saturates, and is worked out afresh after a write-off.

## What went wrong on the way

- A repair was defined as changing nothing but the guest and `rules`. Edition 5 brings votes to a continuous chain, and those need other constants, so no repair could have reached it. A repair may now set exactly the usual ones.
- An epoch with debts counts as paid in the rules, and the API would have said so in `Epoch.paid`. A program could have taken that for a payment. The API now gives 0 until the debts end.
- A debt can outlast the retention, and a payout is described by its withdrawal. Pruning now stops at the oldest debt's epoch.

## What the deletion costs

The gate was the leader's policy, so no replay needs it. An older edition's repair can again be stalled by a flood, in more ways than before, but `propose` no longer writes one for a chain that is short.
One rule is left, with no state: the leader refuses a top-up while such a repair is pending. The rules of editions 3 and 4 that keep a close for a repair stay, since stored blocks replay by them.
A continuous chain whose window is too short for votes could not at first take edition 5 in a repair. [It now can](checking-edition-5.md#did-a-stored-chain-lose-a-way-out), unless it has over 400 seats.

## Balances that exceed the escrow (bug 3155)

Once the built-in guest has replaced one that made money, the status said `trusted_guest`, and a deposit with no watcher was signed.

| option | verdict |
|---|---|
| Trust the built-in guest only on a chain that never had a raw one | A deposit would need a watcher for good, and it was decided that it must not. |
| The guest reports its sum at the switch | It needs a new build of the built-in guest, and a pass over 2^23 balances, which a bounded history of 2^23 steps cannot hold. |
| The council states the sum in the terms | A thief can make money until the switch, a week later. |
| Go by the debts | There are none until he withdraws, and he can wait for the deposits. |
| **The replicas add up a recorded state** | Chosen. They hold it already, it needs no rule, and so it mends stored chains of every edition. |

It is the replicas' word in `Status`, and not a rule, so a deposit that is signed by hand without looking is still saved. The kernel is not covered, since applications hold money outside the balances. The move to it asks a watcher.

## Assets

The list and its sum are one type, `debts`, beside one escrow. A ledger with several assets can keep one for each, and split a page's records by asset before rule 1.
