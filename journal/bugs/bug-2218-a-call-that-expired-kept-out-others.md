# Bug 2218: a call that expired before it could fit kept out all others

**Found by** the tester of edition 3, with `cases.py half`. On an hourly chain a call of nearly half an epoch's steps made a small one wait 86 blocks, and paid nothing. This is the rest of [bug 2062](bug-2062-calls-kept-out-others.md).

**Cause.** Lower bids waited for its steps to be released, whatever its expiry.

**Fix.** The pool passes over a call whose steps will not be released by its expiry.

**Cost.** Steps are saved only for a large call that is signed to last until they are there.

**Test.** `TestACallThatExpiresBeforeItFitsHoldsUpNoOther`. In the script the small call now waits one block.

## The rest of it

The tester of that fix held other calls up for 83 blocks, for 2 cents, by a large call that expires just as it would fit. Spending the sender's money at the last moment does the same, so no rule about expiries can help.

**Cause.** All lower bids waited for a call that had paid nothing yet.

**Fix.** While a call waits for its steps, lower bids get a quarter of those that are released, and may save that up. So a call waits for four times its own steps at most, unless it is outbid by calls that pay.

**Cost.** A large call can wait a third longer: 38 blocks in place of 29 for the largest, on an hourly chain.

**Test.** `TestACallWaitsForItsOwnStepsAndNotForThoseOfALargerOne` failed before, on both kinds of chain. On real processes a small call's command took 7 blocks, where it had taken 117.
