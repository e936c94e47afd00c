# Bug 109: payments that were made side by side with `--anew` were lost

**How it showed.** Sixteen scripts each made 60 equal payments of $1 with `--anew`, as the documents advise. All exited 0, and $957 arrived. Three had reported another's move.

**The cause.** A command locked an order before it looked whether that was in use. The order's own command could then take it for an heir, and leave the order behind.
Looking also gave up the looker's own lock for an instant, and an order that had been deleted since it was opened passed for one that was left.

**The fix.** Orders have locks that can be looked at without being changed. A command with `--anew` looks first, and passes over an order that has been deleted.

**The test.** `TestANewPaymentNeitherTakesNorStrandsTheOrderOfACommandThatIsEnding`. The same scripts then made 2,400 payments, and $2,400 arrived.

**What it cost.** A command of an older release does not see these locks, so two releases should not use one directory of orders at the same time.

**What failed.** Nothing else was tried.

**The attack on the fix** was only read, and found no new way. A later one, on real processes, had retries with `--anew` pay again: [bug 301](bug-301-one-retry-held-every-order.md).
