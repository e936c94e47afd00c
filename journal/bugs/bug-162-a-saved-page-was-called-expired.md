# Bug 162: a saved page of the outbox was called expired

**How it showed.** A tester of the ledger found it, on real processes with no fault. A page that `kestrel pay-page` had saved was sent again. It was answered `duplicate` with no height, and after its expiry `expired`, though `Move` named its block. No money was at stake.

**The cause.** A refusal was checked against the archive only for a user's move. A comment said that game moves have no index, which had ceased to be true.

**The fix.** Each refused move of an envelope is looked up. The search through blocks that stood in for the index is gone.

**The test.** `TestARetryOfAGameMoveLearnsItsBlockEvenAfterExpiry` failed before the fix. The tester's script passes with it.

**What it cost.** One lookup for each game move that the public port refuses. A replica that lacks blocks of the move's life now says that it cannot tell, as it does for users' moves. The seats' port is not affected.
