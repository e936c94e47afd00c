# A second reading of paying once, and of the tests that it changed

Someone who wrote none of [references](references.md), [the command](payment-names.md) or [the pages](forecast.md) read them in order to break them. All that was found came from reading, and none from random faults.

## What was tried

| guess | result |
|---|---|
| A restore leaves files that are newer than the ledger | Bugs [722](bugs/bug-722-an-order-from-before-a-restore.md) and [723](bugs/bug-723-a-replacement-outlived-what-it-replaced.md). |
| `status --reference` ignores the file's age | Bug 725, which is told with 723. |
| `Follow` does not give up | [Bug 724](bugs/bug-724-follow-was-turned-away-for-ever.md). |
| The bound on a renewed expiry trusts the answers that it guards against | [Bug 726](bugs/bug-726-a-forger-dates-a-retry-far-ahead.md), which is open. |
| A refunded deposit needs a watcher to be replaced | It had just been mended, with no test. `TestADepositThatTheLedgerRefundedIsReplacedWithoutAWatcher` is new. |
| Rivals in different queues, kills, and lost indexes | It held. Each of 100 withdrawals, half of them named, was sent by four commands at once: fast and plain, beside the key and from new homes. Two were first given a kill within 0.3 s. Indexes were deleted 14 times, every fourth time on all replicas at once. Each was saved once, no command exited 1, and each unnamed one had just one exit 0. The indexes were tiny, so this says nothing of how long a rebuild stops payments. |

These were only read, and showed no second payment: two tabs that renew one entry, `--print`, a directory that cannot be written, and a retention that changes. A derived reference hashes only what the block shows, and is its sender's own, so it neither leaks nor can be squatted.

One thing is as designed, and the runbook did not say it. If the replicas that keep most all lose their *oldest* blocks, nothing stops: `reference_blocks` shrinks, and those references can pay again.

## The tests that changed

We read the differences in the command's tests, the deleted files `claims_test.go` and `outsiders_test.go` beside their heirs, and the changes to the checker, the outside check and the page's tests.
A script confirmed that every test which has gone from `cmd/kestrel`, `client`, `internal/ui` and `internal/sys/caller` is named in a journal entry, and that each heir in the command's table exists.
The unit tests of `wallet` whose whole files have gone were checked only in that way.

| what was weaker | now |
|---|---|
| The checker excused `busy` beside any rival that bid as much. That took in rivals of another queue, and those of a payment long saved, since one that needed two attempts never counts as gone. The excuse had no test. | The rival must wait in the same way, and no client of that host may have heard that the reference was spent. Two cases of `TestOnlyARivalThatCanBeWaitingExcusesBusy` failed before. |
| `TestAReferenceIsPaidOnceThoughItsOrdersMoveOrGoWithTheKey` asked only for "Sending" on the other chain. | It asks for "Saved in block" again. |
| `TestAForgedExpiryDoesNotMakeACommandPayTwiceHoweverOftenItIsRun` no longer asks that the third run send nothing. | Its money is the same, but that line was the guard against bug 726, which has a marked test. |
| Three tests dropped `--anew` from a retry. | It stays so. The design makes such a retry a new payment, and the help says it. |
| The outside check takes any exit 3 that says "may have been made" for unknown, even on a chain that has pruned nothing. | Not mended. Such a wrong exit 3 would pass there. A second payment would not. |

The checker's other excuse is sound. Another move's id in a receipt passes only if the blocks hold that id and salt, as the first move under the reference, and it asks for the same.

The other heirs assert the same money, or stricter. Where a retry used to report its payment and exit 0, it must now exit 3, and the balance is checked as before. Two meet a slightly different fault:
the heir for bug 442 races a copy of the key's own orders in place of another key's, and nine tests of refusals between directories became one race, since no directory refuses another any more.

This review changed two things itself, which someone else should check: the checker's excuse above, and the outside check's page, which now answers the question about pasted digits.
