# Bug 220: the outside check's crowd delays its own bids

**This is a bug of the check, and it is open.** It can fail a sound bridge.

**How it showed.** With seed 9 at `7fed1ec`, the theme `crowd` broke P26 and P57. Two of 18 bids at the going rate were saved six blocks after the call began, and the new playing key four. The limit is two.

**The cause.** The crowd is 192 threads of the Python process that also sends the timed moves, and only one thread runs at a time. A call's time starts before its request is written. The cores were 95% busy too.

- In that record, a loop that only sleeps for a second and reads `/proc/stat` took 2.0 s at the median, and up to 3.9. In the minutes before and after the crowd, on cores about as busy, it never took over 1.2.
- We played the theme once more, with 40 lies and cores 94% busy, in a copy of the check that also noted when each request had been written. Two bids were late again, by four and five blocks. Each had taken 1.6 s to be written, and was then in the next block.
- In that run a process of its own bid the going rate 167 times in crowded blocks. 156 were in the block after the one whose rate it had read, and 11 in the one after that. No call took over 0.64 s.

The first record does not say when its three requests were written, so for those the cause is inferred. The second run had only one new playing key, which was in time.

**What would fix it.** The crowd needs a process of its own, whose calls join the record. The rule and its limit would stay. That has not been built, and no test shows the bug, since it comes and goes.
