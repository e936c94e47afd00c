# Are the changed fault tests and models as strict as before?

A change to a fault test is read by someone who did not write it. This reading covers the outside check since fb3032d8, two tests of commands, the model of votes, and `pay.pml`.
It was done by reading, with unit tests and small searches. No chain was played for it.

Three changes to the outside check had lost strictness. Neither assumption of the model of votes hides a theft.

## The outside check

| change | as strict? | why |
|---|---|---|
| A bare height may be refused | **No; restored.** | The refusal is allowed only with a way to convert the height, but one with no cursor passed. Its reader then matched no branch, and would have asked the same for ever, with its sums unchecked. A cursor is now demanded unless the height is older than the retention. All 2,218 refusals in the records of eight chains had one. |
| So may one after a block that is 10 s late | Yes. | The manual counts that as an outage, and another rule fails any stall of 8 s while a majority runs. |
| A wiped provider is given `accept_losses_up_to` when it asks | **No; restored.** | It may ask only under a raw guest, but it was helped under any. Under the built-in guest it must still recover by being started (P59). |
| Hourly chains have the default edition | **No; restored in part.** | The check did not change, but the preset did, so nine chains moved from edition 0 to 4. Edition 0 is still promised. A new chain, `edition0`, plays the first chain's themes on it. The other themes are listed as lacking, since playing all nine twice would add almost half to the run. |
| `nearly_full` leaves games 251 MB, and not 46 | Yes for the promise, though gentler in bytes. | 46 MB was just under the reserve when that was a fortieth of the disk. The reserve has since grown to 256 MB, so the fault itself took four fifths of what P103 keeps for games, and P46 lets a full replica stop. The margin is the same 360th, no room is given back, and no exit is excused. |
| The room for free withdrawals is held steady | Yes. | P103 promises them above a level, and one step of the log crossed that level. The rules are unchanged. |
| A backup is mended if every block reads back | Stricter. | It compares all blocks, and not 64 bytes. A flip can no longer fall in the table of slots, but it could before only in a file of under 246 KB. |
| The two cursors of a page are one text | Stricter. | Equal texts have equal places. |
| A mended replica is asked again for 5 s | Yes. | The one unanswered call crashed the harness, and was no rule. Every call is still recorded, and silence still fails. |
| `new_guest` states `--scratch` and `--no-call-data` | Yes. | The judge already expected scratch to be kept, and then cleared. |
| `undone` keeps all readers, and checks receipts; the rules on `vouches` and on exit 0; the control | Stricter. | They only add. |
| The check vouches for a watcher that asks | Yes, with a gap. | No rule read `trusted_epoch` before. None yet says that a watcher may ask only after it was wiped or away. |

`--only` passed over a misspelt name, and could exit 0. It now fails.

## Two tests of commands

| test | as strict? | why |
|---|---|---|
| `TestAValidatorAndAWatcherThatAreTooOldSaySoAndWaitForTheirUpgrade` | Yes. | It wanted exit 0 where the manual of fb3032d8 says 4. It now demands 4, the reason, and one payout. The withdrawal that names no watcher comes after the notice, when a watcher that is too old is promised nothing. It must still be paid by the old validator. |
| `TestARunThatCannotReadItsOrdersCallsNoPaidRowUnsent` | Yes. | A report that is left alone keeps its id, and all else. An empty list of results still gives a report, so the test cannot pass for lack of rows. `cmd/kestrel/earlierresults_test.go` has the command's side. |

## The model of votes

[Its entry](votes.md#what-the-model-found) changed the model twice after a counterexample. Each change is now a test of the ledger, in `voteassumptions_test.go`.

**A new key loses every tick until it has voted on all closed epochs.** This is a condition of the promise, and [the manual](../docs/votes.md#what-is-promised) states it. It is a fair one.
Only the owner can rekey, so liars cannot repeat the cost, and the runbook already counts a change of key as absence. The ledger charges from the rekey's block to the new key's vote and no further, also just before a win.
We feared that it hid something else: a dispute can keep the new key from voting, which would use up the budget and so cut those runs from the search. With those ticks left free, the first of the usual searches still holds, with 3 tokens spent of a cover of 8.

**A dispute cannot end at once.** This is true. A game's ticks count from its first claim, entry stays open for a window, and a refuted claim keeps the chain contested until then.
A lone lie stands for at most the cover against a seat within its budgets, and `Validate` leaves two graces beyond that, where the model needs one.
The test takes the shortest window that is allowed, lets a lie stand for each time up to the cover, and refutes it in no ticks. The dispute always lasts to the window's end, and each tick refills. It fails if a game ends at the refutation.
The search that needs this assumption is not in `proofs/check`, and was not run again. The model still has 4 pending epochs at most, where a chain has 19.

**An idle connection's 96th.** No bound and no flood test rests on the 128th. A replica's share is 2,350,000 bytes a second. Beside four idle connections the turn now gets 2,252,084, and got 2,276,564. The guarantee needs 2,200,000, so its margin fell from 3.5% to 2.4%.
An idle one gets 24,479, and four of the longest backings need 23,312. One unchanged test holds both limits. The floods send backings with no vote, so none has tried the longest, which grew from 3.7 KB to 5.8.

## pay.pml

It still shows what it claims. The lock, the deletion, its sync and the match of a file's salt each guarded one claim: that no two commands exit 0 for one payment. A command's own salt now guards that alone, and `WITHOUT_OWN_SALT` fails on it.
`WITHOUT_REFERENCE` still pays twice, and `WITHOUT_VERDICT` still reports a rejected payment.

We looked for flags under which the four errors still do harm. Each holds with no flag, with `RETENTION FORGER`, and with `AFTER ANEW RETENTION RUNS=2`. With `ANEW` and three commands two hold, and the searches without the lock and the sync were stopped unfinished, at 2 GB, with no error.

The model never claimed that a command with `--anew` pays, or that its retry does not. Those now rest on the four rules, and on tests. Without the lock `TestEachOrderHasOneOwnerAndIsNeverSeenHalfWritten` fails, and without the deletion it never ends.
`TestARetryWithAnewDoesNotPayBesideTheKilledRunsOfItsOrder` is for the salt. We know of no test for the sync, whose loss costs only a needless exit 3.
The model has gained an assumption, which its description now states: no two commands draw one salt.
