# Bug 2503: a balance lacked what its own block had done at an epoch's end

**Found by** the tester of the clients, with `balance-changes-at-one-height.sh`.

**How it showed.** Under a guest that credits at an epoch's end, 2 of 960 unconfirmed balances lacked an adjustment that the feed listed at their height.

**Cause.** A watcher shows a closing block before it executes the epoch's end, which can take seconds. The feed waited for that, but `Balance` and `Read` did not.

**Fix.** All three wait. **Cost:** that wait, only on a chain that has had a custom guest.

**Test.** `TestNoAnswerForAClosingBlockLacksItsEpochsEnd` failed before.
