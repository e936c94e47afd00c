# Bug 1050: a record cost a validator its download

**What happened.** A replica whose ledger is behind holds what the leader's head names. Heads did not name the state before the newest record, so it dropped that at once, with the inboxes and annals after it.
A wiped validator whose one path ended there [waited four blocks and began again](bug-1041-a-validator-waited-for-a-state-that-had-gone.md). Liars can upload the target, so they choose the moment.
By the estimates of `kestrel params`, a lie could then reach 264 ticks, and 222 are promised. Neither that nor the gain has been measured at full size.

| option | why not, or why |
|---|---|
| each replica remembers what earlier heads named | It would have to count the ledger's ticks without a ledger, and to notice a restore. |
| **the head names the previous state while the ledger keeps it** | It costs about 45 bytes for a window. Every replica then keeps the same parts, by one rule. |

**The fix.** The head has a section for it. A replica copies that state, and the annals, inboxes and terms since.

**Tests.** `TestARecordDoesNotStrandAValidatorThatIsDownloading/its_one_replica_is_behind` allowed 8 blocks from the validator's return to its signature. It now allows 3, too few for giving up a state. Before the fix it took 6.
So it no longer reaches the fix of bug 1041, and `TestADownloadMovesToTheNewRecordIfTheOldStateHasGone` does that.
