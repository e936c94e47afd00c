# Bug 710: a time was promised while no epoch could close

**How it showed.** In [the outside check](../outside-checks.md) with seed 307, an epoch was paid, and the next was kept from closing until its state was recorded. At block 371 each saved withdrawal was told
that it was overdue, with no time. At the same block `kestrel status` said that a withdrawal made now was "expected in about 41s", and repeated the promise. It would have said so for as long as the state was missing.
The API says that `Status` has the same forecast, and that `delayed` is set while something holds the payout up.

**The cause.** The forecast named that hold-up only once the withdrawal's own close was late. One that is yet to be made is never late.

**The fix.** It names the hold-up once the epoch is due. Such a withdrawal is then delayed, though not overdue.

**The tests.** `TestAWithdrawalYetToBeMadeIsPromisedNoTimeWhileAStateIsAwaited` failed before. So does the outside check's new rule under P77, on the records of that run.
