# Bug 5531: one small call with no tip kept a large call out

**How it showed.** A model added small calls with no tip to the load of [bug 5461](bug-5461-an-unpaid-call-raised-the-rate.md). `call_unit` stayed at a cent, and no large call was saved in 50 blocks, with nine tenths of the fuel unused. `727021fe` saved 31. No release had the bug.

**The cause.** The rate lapsed only after a block in which every bid equalled it. A bid below the rate counted as one that led it.

**The fix.** At a rate of one cent, a call with no tip does not keep the rate from lapsing. To discount every bid below the rate was [bug 5550](bug-5550-the-rate-fell-below-a-steady-tip.md).

**The test.** `TestSmallCallsWithNoTipDoNotHoldTheRateUpAgainstALargeOne` failed before.
