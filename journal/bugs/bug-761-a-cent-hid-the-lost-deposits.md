# Bug 761: a lost cent hid every later lost deposit, and three more slips about deposits

**How it showed.** A call stopped a guest of contract 0. A deposit of a cent followed, and then one of $700. The status, the log and `mishandled-deposit` named only the cent, then and in all later epochs.
An operator who followed the runbook would have paid a cent and cleared the alarm. And once it was cleared, a damaged file of changes had the watcher execute that epoch again, which brought the alarm back.

**The cause.** The watcher kept one error for all time, and no note of what it had reported.

**The fix.** It logs each mishandled deposit. `mishandled-deposit` has a line for each epoch, with their number and sum. `reported-deposits` keeps those lines, and a line that is there is not raised again.
A line for each deposit in the file was rejected, since a stranger can buy two million of those in an epoch.

**The test.** `TestAnAlarmAccountsForEveryLostDepositAndStaysCleared` runs real processes, and failed on both counts.

## Bug 762: changed records that cancelled out raised no alarm

At an epoch's end the watcher compared only the sum of the refunds with what it had expected. A guest that swapped two equal deposits' records had one credited and refunded, and the other neither, with no alarm.
It now compares each record with its verdict. `TestAWatcherNoticesChangedRecordsThatCancelOut` failed before.

## Bug 763: a transfer that was made was called rejected

A guest made a transfer, wrote its verdict, and faulted before it read the next message. The watcher trusts no verdict of a stopped guest, and so said "unanswered. No money moved." A payer who reads that pays again.
It watches the balances anyway, so it now calls such a transfer accepted if the recipient has gained its amount. `TestATransferThatWasMadeBeforeTheGuestStoppedIsAccepted` failed before.

A call, or a transfer that stopped half-way, is still "unanswered", and only the feed shows what it moved.

## Bug 764: no command could cover a shortfall under contract 0

Such a chain, which includes every stored one, has no top-up, so the runbook says to cover a shortfall with a deposit. But a shortfall is an alarm, and `kestrel deposit` signed nothing during one. So payouts stayed stopped.
`--despite-alarm` now sends the deposit, and prints the alarms. It was `--force` at first, which broke the test of bug 603: a script that passes that for overdrafts must still be refused. That also gives users a way past an alarm that a stranger renews for a cent. To allow top-ups on those chains was rejected, since it would change their rules.
`TestAForcedDepositCoversTheShortfallOfAGuestWithNoRefunds` failed before.
