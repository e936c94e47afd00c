# Bug 2481: operators did not hear of an epoch that could not close

**Found by** the tester of the replica's fixes, with `stoppage-misses-unrecorded.py`. [Bug 2342](bug-2342-four-answers-to-can-withdrawals-be-paid.md) had left it.

**How it showed.** The only validator of an hourly chain died after its claim. That epoch was paid but never recorded, so the next could not close. Users were promised no time, but `payouts_stopped` was 0 and `safe-to-stop` said nothing.

**Cause.** `Stoppage` looked only at closed epochs. On a pipelined chain the forecast itself also ignored the wait for a record, and kept expecting a payout within blocks.

**Fix.** `Stoppage` also goes by the outlook of the open epoch, and both kinds of chain count that wait in one place.

**Cost.** None.

**Test.** `TestOperatorsHearOfAnEpochThatCannotClose` failed before, in all four rows.
