# Bug 1040: the first record took the first state away

**What happened.** After a record the replicas must keep the state before it for a window, and a validator that is downloading that state goes on with it. But the genesis's state is not in the store of
parts. Each replica makes it for itself, and dropped it at the first record, as on an hourly chain. It is made again for a seat that asks for its index, and a validator in mid-download has that already.

So with five sound replicas, a new or wiped validator waited for a whole window. A lie needs no more. Liars can upload the target, so they choose the moment.

**How it was found.** By asking, for each thing that the validator takes to be kept, which line of the replica keeps it. The validator's own test passed, since its stand-in ledger never drops a part.

A first attempt cut the validator off at nine different moments of its start, and found nothing. The woken seat held up the agreements, and so the record. And a small state is asked for in one round trip.
The test now gives the validator a file with only the index, and cuts its links as it reads that, once the target has been named.

**The fix.** The first state goes when the ledger's oldest kept state is a later one.

| `TestARecordDoesNotStrandAValidatorThatIsDownloading/the_first_record`, with a window of 16 | blocks from its return to its first signature |
|---|---|
| before | 16 |
| with the fix of [bug 1041](bug-1041-a-validator-waited-for-a-state-that-had-gone.md) alone | 6 |
| with both | at most 3 |
