# Bug 2041: a saved order was answered `ok` again

**Found by** the tester of the ledger, with `ok-twice.sh`.

**Seen.** An order was saved, and sent again to a follower that was cut off for half a second. That said `ok` too.

**Cause.** A follower that had forwarded a move twice took any block above its own height for the work of its first copy. Its height could be old.

**Fix.** It says `duplicate`, with the height, unless a leader has told it `ok`.
A follower that hears nothing cannot tell whether the block came before the call or from it. A barrier before each move would tell, but costs a round trip, and a block's time rests on another machine's clock. Neither was built.

**Cost.** A first try may be answered `duplicate` if its leader dies. `TestAMoveWhoseAnswerDiedWithTheLeaderIsNotRefused` demanded `ok` there, and now demands `duplicate` with the same height.

**Test.** `TestAFollowerThatLagsCallsASavedOrderADuplicate`, which failed 8 times of 8 before.

The outside check on seed 2027 then broke the checker's rule `refusal_applied`, which took any first answer but `ok` for a refusal. A `duplicate` that names the move's own id and its block is now none. Its second reader found that a first try could then be called a duplicate for no reason. The checker has no terms to go by, so the outside check has a new rule for that.
