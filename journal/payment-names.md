# A command names its payment, and stops guessing

Who may exit 0 has since changed: see [exit-zero-means-its-own-payment](exit-zero-means-its-own-payment.md).

This follows [paid-once](paid-once.md), whose rule still holds for one order. [References](references.md) has the ledger's side.

**The problem.** A command that has succeeded cannot know whether its caller heard. So the next equal command is either a retry or a second payment, and we guessed which from what was left on the machine:
orders, notes in the home, locks, a process that outlived the command, and the exit statuses of its parents. That took about 2,200 lines and caused 60 bugs, 40 of them in an earlier fix. Six were still open.
A user then paid one `--reference` twice from two containers (bug 559), and had two equal rows of a spreadsheet both exit 0 for one payment (bug 601).

## The options

| | pays twice | says that it paid, and has not | breaks |
|---|---|---|---|
| Go on guessing | 108, 559, 577 | 490, 575, 601 | nothing |
| References in the ledger, and a random one in a file for a command that gives none | 108 and 577, since an equal command after an exit 0 is a new payment | 601, since commands that overlap share the file | nothing |
| Demand a reference | no | no | every script, and every person at a terminal |
| **Derive the reference from the move, and exit 3 on a repeat** | not within the retention | no | scripts that repeat an equal payment, and aloud |

The first was built, and the second and third only argued. We took the last. [Bug 108](bugs/bug-108-a-caller-that-leaves-no-trace.md) shows that nothing can tell a retry from a second payment, so some script must lose. Here it loses by an error that says what to pass, and never by money.

## The rules

The six rules are at the top of `wallet/once.go`. In short: the ledger keeps a payment from being made twice, and a small file decides only who may exit 0 for it. That file holds an order, and so a random salt.
A command exits 0 if the ledger's payment has the salt of a file that it has locked, and it deletes the file first.

What follows a payment has a reference that is derived from that payment's id. That serves both `--after` and the replacement of a rejected move, and any machine can walk the chain.
`--anew` after a success draws its reference at random. Walking to the end would have cost sixteen scripts that make 2,400 equal payments some three million lookups.

## What modelling changed

We wrote [pay.pml](../proofs/pay.pml) before the code. It holds for three commands on two machines: in 14 million states with `--anew`, and in 0.1 to 1.4 million with `--after`, the retention or a name. With every flag at once it is searched for two commands.
Each of eleven planted errors is caught. The design had these holes. We saw them while writing the model, which then confirmed the first five.

1. **The deletion must be synced before exit 0.** Otherwise a power cut brings the file back, and a second command exits 0 for the payment (`WITHOUT_SYNC`).
2. **An old file must stop a command even while another holds it.** After the retention, one retry locks the file and exits 3. A second, beside it, finds no file to take and pays (`WITHOUT_OLD_FILES_OF_THE_LIVING`).
3. **A named command must store a payment that it only found.** Otherwise a machine that has reported a name pays it again once the ledger has forgotten (`WITHOUT_FILE_FOR_A_FOUND_PAYMENT`).
4. **A replacement's reference must be derived.** With a random one, two machines each replace one rejected payment (`WITHOUT_DERIVED_REPLACEMENT`).
5. **A retry must follow the replacements.** Otherwise it reports the first rejection, and advises `--anew` for a payment that has been made (`WITHOUT_FOLLOWING`).
6. **`--after` must not count as a name.** Of three equal rows, the second and the third are both told of the first. If both could exit 0 with `--after` that id, bug 601 would be back. So it has a salt file too, and exit 3 names the last payment of the chain.
7. **An order of an earlier release has no reference,** so deleting it once it is reported would let the next retry pay again. It stays, with a mark, and gives exit 3 for as long as the ledger has its block.

Our first model let a command replace a payment that it had just made itself. The search passed 50 million states without ending.

## What is left

- **The retention counts from a name's first move.** If that is rejected, and replaced on the 29th day, a new machine on the 31st finds neither. Numbered attempts that are all looked up would narrow this, at several calls for each payment, and a race with the pruning would remain.
  The ledger could close it, by letting a move take over the reference of a given id. We did not build that.
- **A copy of an unfinished order's file lets two commands exit 0.** No money moves twice. Only the file's inode could tell the copies apart, and not in a snapshot.
- **Whoever takes over a file need not be its retry.** If a command is killed once its payment is saved and is never run again, the next equal command reports that payment and says so. Payments and exits 0 are still equal in number.
- **A verdict that is not known is exit 0,** as before, unless this directory has been told that the move was rejected.
- **A forger of answers** can get a signature that is dated beyond the retention from a machine with no file. We thought that with the file, the first expiry bounds all later ones. [It did not](bugs/bug-726-a-forger-dates-a-retry-far-ahead.md). [Conditions](conditions.md) have since closed both.

## What it gained and cost

| | `1bacc1fe` | now |
|---|---|---|
| lines of the paying path, with `sys/caller` and without tests | 3,075 | 1,653 |
| one reference from two containers | two payments | one, and both exit 0 |
| two equal rows at once | one payment, and both exit 0 | one payment, and exits 0 and 3 |
| a named payment, on a devnet with blocks of 250 ms; three runs of 20 | 244 to 250 ms | 249 to 250 ms |

Each command makes one more call, to look its reference up, and one for each payment that follows from it. The wait for a block hides that on one machine, and we did not measure it from afar.
We also had the old program pay, be killed and be rejected, and then reran each command with the new one: beside the key, from a copy of it, and after the directory had gone. None paid again.

The outside check's `calm` theme, with seed 1, was judged three times on three cores. No run found a payment made twice or falsely reported.
In the first, an abandoned chain shared the cores, which were 98% busy, and one block came late (P42). The second found [bug 630](bugs/bug-630-a-link-came-before-its-directory.md). The third, after its fix, passed all 100 rules.

## The tests that changed

Every test in `cmd/kestrel` runs real processes. Unless it is listed below, a test kept its name, its fault and its money, and changed in at most three ways:
a retry that was told "already made" or refused now must exit 3 (or 0, with a reference); a payment that is meant again passes `--after`, `--anew` or a reference; and an overdraft that is meant passes `--force`.

| old test | heir |
|---|---|
| `TestAFirstTryThatEndsLeavesItsOrderToTheRetry` | `TestAPaymentIsMadeOnceThoughItsRetryIsKilledAfterItsFirstTryHasEnded` |
| `TestACommandWhoseCallerHasGoneLeavesItsOrder`, `TestACommandWhoseCallersCallerHasGoneLeavesItsOrder` | the same, ending in `PaysOnce` |
| `TestAJobThatNobodyHasWaitedForIsJudgedByHowItEnded` | `TestAJobThatNobodyHasWaitedForPaysWhatItMeans` |
| `TestAKeeperThatIsToldToStopSwallowsNoPayment`, `TestAKeeperHoldsNoFileOfItsCallers` | `TestACommandLeavesNoProcessAndSwallowsNoPayment` |
| `TestAKeyFindsItsOrdersUnderANameThatHasNeverSigned` | `TestAReferenceIsPaidOnceUnderEveryNameOfItsKey` |
| `TestAKeyRefusesOnceItsOrdersHaveGoneWithItsFileButNotOnceBothHaveMoved` | `TestAReferenceIsPaidOnceThoughItsOrdersMoveOrGoWithTheKey` |
| `TestANewPaymentIsMadeOnlyOnceTheOldHasExpiredAndItsOwnerSaysSo` | `TestAnOrderThatHasExpiredIsSignedAgainAndPaidOnce`; for an order with no reference, `TestOrdersOfEarlierReleasesAreHonoured` |
| `TestACommandThatIsStillLookingForItsOrdersJoinsAnEqualOne`, `TestCommandsThatOverlapWithTwoDirectoriesOfOneKeyPayOnce` | `TestACommandThatIsSlowToBeginDoesNotPayBesideAnEqualOne` |
| `TestPaymentsWithAnewAreMadeWhileACommandLooksForItsOrders` | `TestPaymentsWithAnewAreMadeWhileAPlainCommandIsSlowToBegin` |
| `TestACommandThatLooksForItsOrdersJoinsJustOneThatWasRunningWithAnew` | `TestCommandsWithAnewThatOverlapEachPayAndAPlainOneDoesNot` |
| `TestAnOrderStaysForARetryThatJoinedItFromAnotherPartyAndWasKilled`, `TestACommandTakesUpTheOrderOfAnEqualOneThatWasKilledInItsTurn` | `TestARetryThatWasKilledBesideItsFirstTryLeavesNoOrderForTheNextPayment` |
| `TestTwoPartiesThatEndTogetherDeleteTheirOrder`, `TestTheLastOfAPartyKeepsNoOrderForAMemberThatIsExiting`, `TestTheLastOfAPartySeesACommandThatIsWaitingToJoin`, `TestOfTwoDirectoriesThatOrderAPaymentAtOnceJustOneIsRefused` | `TestOfTwoCommandsThatEndTogetherOneSucceedsAndNoOrderIsLeft` |
| `TestAnOrderThatWasLeftIsReportedThoughItsDirectoryHasBeenMadeAgain` | `TestJobsThatOverlapAndDeleteTheirKeysPayOnceAndRefuseNoLaterOne` |
| `TestCommandsWithTwoHomesThatShareAnOrderLeaveNoTrace`, `TestCommandsWithTwoHomesLeaveNoTraceOfAnOrderThatWasDeletedUnderThem` | `TestCommandsWithTwoHomesAndOneDirectoryPayOnceAndRefuseNoLaterOne` |
| `TestJobsThatOverlapPayOnceThoughAThirdDeletesTheirOrder`, `TestAJobWithAnewThatDeletesItsKeyLeavesNoPaymentRefused`, `TestAPlainCommandInAnotherDirectoryDoesNotPayBesideOneWithAnew`, `TestALostOrderIsNotKeptForACommandThatHasItsOwn` | `TestJobsThatOverlapPayOnceThoughTheirOrderIsDeleted` |
| `TestAJobWithAnewPassesByAnOrderThatWasLeftForALivingJob` | `TestAJobWithAnewPaysWhileAnEqualJobLives` |
| `TestAnOrderStaysForACommandInAnotherDirectoryThatWasKilled` | `TestTheRetryOfACommandThatWasKilledInAnotherDirectoryDoesNotPayAgain` |
| `TestACommandThatFailedBeforeAnotherBeganKeepsNoOrder` | `TestACommandThatFailedBeforeAnotherBeganSwallowsNoPayment` |
| `TestTheRetryOfACommandThatWasRefusedForACopysOrderDoesNotPayAgain`, `TestTheRetryOfACommandThatWasRefusedForALostOrderDoesNotPayAgain`, `TestTheRetryOfARefusedCommandDoesNotPayAgainThoughItBeganFirst`, `TestTheRetryOfAJobThatLostTheSignpostDoesNotPayAgainThoughItBeganFirst`, `TestARetryThatNamesTheOrdersDirectoryLeavesNoOrderForTheNextPayment`, `TestACommandThatNamesTheOrdersDirectoryKeepsTheOrderForOneThatIsRefused`, `TestARetryThatNamesADirectoryWhichHasGoneDoesNotPayAgain`, `TestARetryThatNamesADirectoryWhoseOrderWasInheritedDoesNotPayAgain`, `TestAnHeirKeepsTheOrderForARetryThatNamedItsLastDirectory` | `TestNoRetryPaysAgainAfterTwoDirectoriesHaveRaced`, which plays all their commands at once |
| `TestAnOrderIsNotKeptForACommandThatProvesToBeOnAnotherChain` | `TestACommandOnAnotherChainSwallowsNoPayment` |
| `TestNoOtherDirectoryIsAdvisedInPlaceOfOneThatHasBeenUsed` | `TestAnotherDirectoryInPlaceOfABrokenOneDoesNotPayAgain` |
| `TestAnOrderStaysForARefusedCommandThoughANewerOneHasAnotherOrder` | `TestRetriesThatOverlapWithAnOrderEachLeaveNoneForTheNextPayment` |
| `TestAJobThatIsKilledBetweenItsTraceAndItsOrderPaysOnce`, `TestAnOrderOutlivesACommandThatIsStoppedWhileDeletingIt` | `TestAJobThatIsKilledAroundTheDeletionOfItsOrderPaysOnce`, and `TestACommandThatIsKilledInItsLastInstantPaysOnce` |
| `TestANewPaymentNeitherTakesNorStrandsTheOrderOfACommandThatIsEnding`, `TestOnlyOneCommandInheritsAnOrder`, `TestATraceIsNeverSeenHalfWritten` | `TestEachOrderHasOneOwnerAndIsNeverSeenHalfWritten` |
| `TestANewerOrderIsKeptAndStopsTheCommand` | the same name |
| `TestAnExitStatusThatIsHiddenIsNotTakenForSuccess`, `TestAnInheritedPidfdShowsAFailureThatNobodyHasWaitedFor` | `TestACommandWhoseTimeRunsOutUnwaitedForPaysOnce`; nothing reads an exit status now |

Two stand-ins follow the API: the forger of "expired" answers with the id that was sent, and the pruned replica answers a lookup by reference. Four tests changed in what they ask.

- A retry with `--anew` after a success is a new payment. So the retries in `TestACommandWhoseTimeRunsOutAsItExitsPaysOnce`, `TestAKeyThatIsUnpackedForEachJobIsRefusedOnlyWhatItMayRepeat` and `TestAnOrderThatIsLeftInAnotherCopyOfTheOrdersIsNotPaidAgain` drop that flag. **The old command made some such retries safe, and this one does not.**
- `TestEachPaymentOfAProgramThatDoesNotWaitIsMade` was marked as failing. Its second payment is now refused aloud, and made with `--anew`.
- In `TestAJobWhoseOrdersAreDeletedUnderItDoesNotPayBesideItsRetry` the directory goes while the order is on its way, since no job follows a link to another's.
- In `TestOneWatchersLieIsNotReportedAgainstAnothersWord`, `--anew` with an honest watcher now reports the transfer that the liar called rejected, where it used to pay again. A second `--anew` reaches the old total.

In the outside check, each try has a new home, and "an equal move is saved already" counts as a claim that the payment was made, which the judge checks against the money. Two new users give each try a new copy of the key too.
A new rule counts the exits 0. A named order that has expired may be signed again by a later run, so the judge then holds that run to its word, and not the earlier one.
