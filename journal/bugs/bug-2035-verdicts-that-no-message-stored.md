# Bug 2035: watchers gave verdicts that the message had not earned

**Found by** the tester of the rules, with `stale-verdict.sh` and `stale-result.sh`. Rows W2a and W2b of `known.py` were known limits.

**How it showed.** After a new guest that writes no verdicts, $500 from an empty account was "accepted". A call was given the old guest's last result. A guest was also believed if it called a withdrawal accepted and wrote no record, or a transfer and moved nothing.

**The cause.** The watcher read memory after each message, without asking who had written it, or whether the money agreed.

**The fix.** It already watches a custom guest's stores to the balances, and now watches those to the verdicts and the result too.

| the message | the watcher says |
|---|---|
| stored nothing in its verdict's word, or no result's length | that there is none |
| is a withdrawal with no record, which the guest did not reject | `unanswered`, as the ledger will; `lost`, with the alarm, if the amount was debited |
| is an accepted transfer whose recipient got nothing | `invalid`, with the alarm; `lost` too if the sender paid |

Clearing the tables at an installation would not be enough, since a guest that skips one verdict leaves its own older one.

**What is left.** A transfer whose recipient gets a part is accepted, since a guest may take a fee. The feed's `received` has the true sum. Verdicts that an earlier release wrote to its files stay as they are, since their epochs may be pruned.

**The cost.** One more comparison for each store of a custom guest, which was not timed.

**The tests.** `TestGivesNoVerdictOrResultThatTheMessageDidNotStore` and `TestBelievesNoVerdictThatTheMoneyBelies`. All four scripts exited 1 before, and now exit 0.
