# Bug 215: a validator that had just started collected its garbage in every round

**How it showed.** On three or four cores, `chaos` now and then failed with a `slow_move` in epoch 7, just after the wiped validator had come back. The same epoch was then played many times, with each turn and each answer logged.

**The cause** has two parts. The cores were full: five replicas, two of them refilling, the liars and the validator all share them, and a drill excuses nothing that its own processes take. The validator's threads together waited for a core 100 to 290 ms in each sample of 50 ms or a little more.
And its collector ran whenever the heap had grown by a quarter, which in a new process is a few megabytes, so about once in each such sample. Answers that take 1 ms then stood still together for 30 to 120 ms, in a round of 75.
Most of the missed turns were on the direct way.

**The fix** is for the second part. A validator lets at least 64 MiB of garbage gather between collections. With a heap of 256 MiB or more nothing changes.

**The test.** `TestASmallHeapIsSeldomCollectedAndALargeOneGrowsLittle`. 128 MiB of garbage took 127 collections, and may now take 4.
In repeats of that epoch on three cores, 14 of 63 direct turns missed their tick before, and 4 of 46 in a trial with rarer collections. The runs were few, and other work shared the cores unevenly.

**What it cost.** Up to 64 MiB more memory, in a validator whose heap is small.

**What is left.** A validator that gets no core still misses its round. `chaos` needs the eight cores that CI gives it.

**The attack on the fix.** In a test, a heap that grew quickly kept the pace of a small one. That is [bug 260](bug-260-a-pace-that-came-too-late.md), now fixed.
