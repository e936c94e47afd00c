# 5321: `status --wait` exited 4, "saved", for a transfer that a restore had lost

**Found by** a model's test of the clients and examples of `727021fe`.

**How it showed.** The command was suspended across a restore, until the ledger was past its old height. It then blamed the watchers, and exited 4.

**Cause.** `verdictOn` passed the ledger's answer "no such move" on to the watchers as an empty message.

**Fix.** The fix of [5013](bug-5013-a-strangers-verdict.md) had removed it before this was reported: `savedMove` turns a missing move into `ErrDisplaced`, which is an `ErrRestored`. The script that showed it passed with no further change.

**Test.** `TestAMoveThatIsLostWhileItsEpochIsAwaitedIsNotCalledSaved`, which was written after the fix.

**Cost.** None.
