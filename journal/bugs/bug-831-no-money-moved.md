# Bug 831: a guest stopped half-way, and the verdict said that no money had moved

**How it showed.** A guest in C faulted between a withdrawal's debit and its record. The user had $0.30 less and was paid nothing. The watcher and the ledger both said "No money moved", and the only alarm ended with the epoch.
So it was for half a transfer, for a call, and for a guest that debits what it rejects. One that stopped between a deposit's record and its credit was said to have accepted the deposit.

**The cause.** A verdict's last sentence followed from the status alone, though the watcher sees every store to a balance.

**The fix.** A message that was not accepted is now `lost` if it changed its sender's balance, or changed any balance before the guest stopped. So is a deposit that was recorded and never credited.
A debit that paid nobody goes into `mishandled-deposit`, whose alarm lasts until an operator clears it. A fee for a rejection raises none. Nor does a call, whose money may be in the guest's own memory.
The ledger cannot see those balances, so it now says only that the escrow paid nothing. The feeds already had the right sums.

**Why the money is still lost.** A debit and its record are two stores, and a guest can stop between any two. The other order makes money.

| option | why not |
|---|---|
| The ledger pays a withdrawal that has no record | It would pay every overdraft that a stopped guest never reached. |
| The machine undoes a message that was not finished | It has no notion of a message's end, and a proof of one step cannot undo many. A guest could still debit, go on, and write no record. |
| The guest notes what it is about to do, and finishes that at its next start | This works today, and is up to the guest. |

**The built-in guest cannot stop there.** It checks each index and never faults. It takes fewer than 128 steps for a deposit, a transfer or a withdrawal, and at most its allowance for a call, and the ledger admits no more than an epoch's steps cover.
`TestTheGuestKeepsTheRules`, `TestCallsComputeAndCostExactlyWhatIsDocumented` and `TestAFullInboxIsHandledToItsLastMessage` hold it to that.

**What is left.** A guest that runs on, and writes a verdict that its record or its balances belie, is still taken at its word. That is part of [the limit](bug-760-a-skipped-record-made-money.md) that a wrong guest can make or lose money.

**The tests.** `TestNoVerdictHidesWhatAGuestDidHalfWay` has seven guests, of which six failed before. In `TestAWatcherKnowsWhatBecameOfEachDeposit`, "it faults after record" pinned the false verdict, and now wants `lost`. Its alarm and its money are the same.
