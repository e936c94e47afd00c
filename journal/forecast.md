# The ledger states it, and the pages only word it

**The problem.** Five bugs had people told something false: [603](bugs/bug-603-a-stolen-withdrawal-was-called-paid.md), [604](bugs/bug-604-the-validator-was-blamed.md),
[606](bugs/bug-606-results-unseen-and-fees-unshown.md), [615](bugs/bug-615-keys-and-dead-buttons.md) and [616](bugs/bug-616-the-explorer-misled.md). All were seen on real processes, by using the product.
The worst had one cause. Each display inferred what it could not see: that a status of "accepted" means that the recipient was paid, that a late game means a late validator, and that a promise still holds.
The wait was worked out three times, in `replica/forecast.go`, in the wallet's `usualWait` and in the explorer's `isOverdue`, and only the first knew of any delay.

**The choice.** `replica/forecast.go` is the only place that works out a time or a cause. It answers for a withdrawal, for an epoch, and for a withdrawal that the next block would save.
`delayed` says that `latest` may no longer be shown as a promise. The other two reckonings are deleted, and the wallet no longer asks for `Game` and `Epoch` in each block.
With several pending epochs or early confirmation, only that file has to change.

## What a page paid

| option | cost | |
|---|---|---|
| Read the paying block | A block can pay 1,500 pages, and a list has 100 withdrawals. | Only for pages that an older release indexed. |
| Search the payee's feed in that block | It is linear in the payouts to one address, which an attacker chooses. It cannot say who was paid instead. | No. |
| Widen the page's key, and raise `indexVersion` | Every replica builds 30 days of index anew after the upgrade, all at once. No reference can be looked up meanwhile. | Built first, and dropped for that. |
| A second key for each page | 12 bytes for each withdrawal. | Chosen. |

A withdrawal in whose place something else was paid could have had a stage of its own. Programs that wait for `PAID` or `REJECTED` would then wait for ever, so it is `REJECTED`, as `mispaid`.

## Why ticks have stopped

A header says only that a block is no tick. To put the cause there would change a stored format for the sake of a sentence. So each replica counts the blocks since the last tick that
hold no game move, and so cannot have had a full lane. At 20 the clock is said to have stopped, with the replica's own finding if it has one. The count starts again with the process.
Validators are blamed only when the game has had more ticks than the window and the budgets allow, which proves it.

## Alarms

The ledger can see only a short escrow. So `GatherAlarms` in Go, and `gatherAlarms` in TypeScript, ask the watchers and providers too. Two things are shown and stop no deposit:

- A watcher that does not answer, or whoever could flood it could stop all deposits.
- A false claim that is ahead, or any seat could do so by claiming first. The explorer used to call that calm, since one lie alone looks like an undisputed claim (bug 660).

A replica's explorer asks from the browser, at the addresses that it names for the wallet. To ask from the replica would need it to reach them, and to trust their certificates.
That costs a second bundle of 141 kB, and lets the explorer's page call those nodes.

**A wrong guess.** `Forecast` first held `Moment`s. That put more fields named `height` in `kestrel status --json`, and broke a test's `grep`. Users' scripts may do the same, so it has plain heights.

## The page pays by a reference

Reloads and second tabs already paid once, by the order's id. But an order that was called "not made" could only be replaced by a new one, so a forged expiry had the user pay twice.
Now each thing that is asked for gets a random reference, which it keeps when it is made again. So an order can be renewed without first asking what became of it, and sending and asking share one loop.
The database's version rises to 4, since an older page in another tab would sign the order without its reference. `TestAPaymentThatThePageCalledNotMadeIsMadeOnceHoweverItIsRepeated` shows it (bug 661).

## Tests that changed

| test | change |
|---|---|
| `TestStagesAndForecasts` | Its games now have ticks. A withdrawal behind an epoch that nobody has claimed for 1,800 blocks was expected at block 4,202, which was bug 604. It now has no expected time. |
| `TestTheWalletMayCallOnlyItsNodes` | The explorer may now call the watchers and providers that are named, and still no replica. |
| The archive's `question` | It also checks each payout's payee and amount. |
| `sdk/test/wallet.test.js` | It follows the new arguments of `activity`, and lets the first tab begin to sell before the second acts. |
