# Bug 1641: a time limit hid a planted bug

**What happened.** On a crowded machine `tools/plant` reached seed 49 without finding its first bug, a log that is not synced.

**Why.** It ran as many seeds at once as the machine had cores, under Go's default limit of ten minutes. Two batches of 24 each lasted about that long. Go prints the failures of parallel subtests only when all have ended, so a batch that is cut off shows none.

**The fix.** The limit is that of the other long jobs, and a batch follows `GOMAXPROCS` where that is set. The same bug was then found among the first eight seeds.
