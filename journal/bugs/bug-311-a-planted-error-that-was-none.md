# Bug 311: a planted error that was none

**This was a bug of the outside check.**

**How it showed.** With seed 31 at `d1fb93a`, the judge missed the error that is planted for P20 in the third chain.

**The cause.** It took five from the height of one answer. That call had waited 1.8 s for a paused replica, so block 776 became 771, which was the newest that had been heard of when it began. That is not stale.

**The fix.** The planted height is now one below the newest that had been heard of. That is always an error, and the smallest. With it the judge catches all fourteen in the same record. There is no other test.
