# Bug 2161: an outage was called a restore

**Found by** the outside check, in 949 answers of one chain. The fix of bug 2013 made it, and no release had it.

**Cause.** A roll's one flag now also follows an outage of a majority, and the forecast still read it as a restore.

**Fix.** The forecast names both causes. That costs nothing.

**Test.** The outside check's rule for P77.
