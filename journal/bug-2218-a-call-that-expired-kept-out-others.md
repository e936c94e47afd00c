# Bug 2218: a call that expired before it could fit kept out all others

**Found by** the tester of edition 3, with `cases.py half`. On an hourly chain a call of nearly half an epoch's steps made a small one wait 86 blocks, and paid nothing. This is the rest of [bug 2062](bug-2062-calls-kept-out-others.md).

**Cause.** Lower bids waited for its steps to be released, whatever its expiry.

**Fix.** The pool passes over a call whose steps will not be released by its expiry.

**Cost.** Steps are saved only for a large call that is signed to last until they are there.

**Test.** `TestACallThatExpiresBeforeItFitsHoldsUpNoOther`. In the script the small call now waits one block.

**Still open, with no marked test.** The tester of this fix held other calls up for 83 blocks, for 2 cents, by a large call that expires just as it would fit. It proposes to keep steps only for calls that last until the epoch is due.
