# Bug 2057: a large batch was sent for ever

**Found by** the tester of the clients and connectors.

**How it showed.** A batch of over 96 KiB was still being sent after 30 s. 256 fast withdrawals, which the documents allow, are that large.

**Cause.** A replica refuses it as `resource_exhausted`, which is also how a gateway limits calls. So the clients tried again.

**Fix.** The client knows the limits, so it does not wait to be told. `SubmitBatch` refuses over 256 envelopes, and sends the rest in as many requests as they need. An envelope that is too large alone is `oversized`. Any other request of over 96 KiB is `invalid_argument`.

**Cost.** The requests go in turn, to keep the order of the moves, so a large batch takes a block for each.

**Test.** `TestABatchIsSavedOrRefusedWhateverItsSize` failed before.

**TypeScript.** `sdk/src/batch.ts` splits a batch in the same way.
