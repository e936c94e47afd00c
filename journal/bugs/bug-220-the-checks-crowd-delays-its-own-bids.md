# Bug 220: the outside check's crowd delays its own bids

**This was a bug of the check.** It could fail a sound bridge.

**How it showed.** With seed 9 at `7fed1ec`, the theme `crowd` broke P26 and P57. Two of 18 bids at the going rate were saved six blocks after the call began, and the new playing key four. The limit is two.

**The cause.** The crowd was 192 threads of the Python process that also sends the timed moves, and only one thread runs at a time. A call's time starts before its request is written. The cores were 95% busy too.

- In that record, a loop that only sleeps for a second and reads `/proc/stat` took 2.0 s at the median, and up to 3.9. In the minutes before and after the crowd, on cores about as busy, it never took over 1.2.
- We played the theme once more, with 40 lies and cores 94% busy, in a copy of the check that also noted when each request had been written. Two bids were late again, by four and five blocks. Each had taken 1.6 s to be written, and was then in the next block.
- In that run a process of its own bid the going rate 167 times in crowded blocks. 156 were in the block after the one whose rate it had read, and 11 in the one after that. No call took over 0.64 s.

The first record does not say when its three requests were written, so for those the cause is inferred. The second run had only one new playing key, which was in time.

**The fix.** The crowd has a process of its own, `tools/outside/crowd.py`. It has the same 192 threads and hosts, 16 keys, tip, expiry, pause and limit of 180 s, and its calls join the record on the same clock.
It hears the newest height, and which replicas serve, every 50 ms. The rules and their limit are unchanged. A new rule fails a run unless the going rate was above the crowd's tip for most of the time, so a crowd that does nothing cannot pass.

**The test.** `TestTheCrowdTakesNoTimeFromTheTimedClient` has a stand-in for a replica. All 192 hosts must call and be in the record, with no order signed and no thread of theirs in the check's process. Before the fix 805 orders were signed there.

**Played again,** once each, on four cores that other work shared:

| run | lies | cores busy | bids at the going rate | free withdrawals | new playing keys | late |
|---|---|---|---|---|---|---|
| `run 9 crowd` | 12 | 78% | 69 | 1 | 1 | none |
| `run 18 black_hole,crowd`, which is how the chain that failed began | 40 | 87% | 32 | 1 | 1 | none |

The second broke P42 twice, with gaps of 1.01 and 0.87 s. That was 90 s after the crowd had gone, while other work kept the cores 98% busy.

**What it cost.** Nothing in the system, which did not change.
