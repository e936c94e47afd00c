# Bug 2030: kept files did not stop a second payment

**Found by** the tester of the clients and connectors, and the tester who replayed the known issues.

A machine that had kept `KEY.orders` paid a name twice in three ways.

| how it showed | cause | fix |
|---|---|---|
| A request from `--print` paid again after the retention. | `--print` stored nothing. | With a name, it stores its order, or the payment that it finds. |
| A restore lost a row, and another machine paid it. The first paid it again once that was forgotten. | Its log had a height of the lost history, which looked recent. | Orders and logs keep a cursor, and [an undone try counts from the restore](../one-meaning-of-a-name.md). |
| `payout` repeated what `1bacc1fe` had paid from another directory. | It had a search of its own, which skipped that release's notes. | It calls the command's `readOrders`. |

**Cost.** A named `--print` needs a directory that it can write. An order's JSON gains `cursor` and `moveFee`, and a log's name ends with its cursor. Earlier releases ignore all three.

**An earlier release's file** has only a height, which looked recent again after a restore with no flag. The ledger now [doubts such a height](../cursors.md#every-outage-is-a-possible-restore), so that try counts from the restore too.

**Tests.** These failed before: `TestANamedPaymentThatWasPrintedIsNotMadeAgainOnceItIsForgotten`, `TestWhatAMachineKeptIsDatedByTheRestoreThatLostIt` and `TestAPayoutFindsWhatAnEarlierReleasePaidFromAnotherDirectory`.

**TypeScript.** A retry whose first try is undone spans the blocks since the restore (`sdk/test/orders.test.js`).
