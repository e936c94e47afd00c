# 5328: after a restore, TypeScript dropped the guard from a retry that Go had stored

**Found by** a model's test of the clients and examples of `727021fe`.

**How it showed.** The ledger had forgotten a payment of $100. Go stored a retry, a restore lost a few empty blocks, and TypeScript sent the retry and paid again.

**Cause.** If an order's cursor was undone, its `retrySpan` was replaced by the distance to the restore. That holds only if the cursor is the first try's, and an order that Go stored under `727021fe` has its own.

**Fix.** The span keeps whatever may reach a try that stands. The first attempt took the larger of the two, and failed the test of bugs 2030 and 2059: a retry at height 210 of a lost try at 5,000 then spans 4,790 blocks, and can be refused as forgotten though nothing is. So only the way up to such a lost try, and back, is taken off.

**Test.** "after a restore a retry still spans the tries that stand", in `sdk/test/places.test.js`.

**Cost.** A span that several retries have added up stays wider than it need be, which can only refuse.
