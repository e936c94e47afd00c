# A leader whose disk is only a little slow

A leader with flushes of 0.7 s kept the lead, and made 0.43 ticks a second in place of 0.5. That would stretch the longest wait past its promise in seconds.
The promise was first narrowed to leave out a slow disk. That was wrong: one replica's bad disk is a fault that the ledger must survive.

**The cause** was not the rule for handing over. A majority had stored each block within milliseconds. But Raft's library applies only entries that the
replica has stored itself, and a round's clock stands until its block is applied.

**Two rules** now replace the two counters that judged a leader.

- **A leader applies what a majority has stored,** up to two blocks ahead of its own log. ([A follower must not.](stealing-recovery.md#a-second-attack)) Its votes and acknowledgements still wait for its disk. A crash can leave its state ahead of its log,
  which the boot gate already had to mend after an import, and which the simulation now meets all the time.
- **A leader's lateness adds up.** It is late once it has taken 0.32 s to apply a committed block, which is less than a block leaves beside its round. After 4 s of that it hands over. A two-hundredth of the time is forgiven.
  Before, one prompt block cleared its record, and anything under 0.8 s was prompt.

Blocks were of 2 s and the window was 40 ticks. The disk was slow from the close, and a sound one gives a wait of 84.0 s. Each figure is from one drill on a busy machine.

| each flush takes | before | running 8 blocks ahead | running 2 ahead, as now |
|---|---|---|---|
| 0.7 s at the leader | 98.4 s | 84.0 s | 84.0 s |
| 1.5 s | not run | not run | 84.0 s |
| 2.5 s | not run | not run | 89.1 s, one election |
| 3.5 s | 88.5 s, one election | 84.0 s | 87.3 s, one election |
| 3.5 s, and at a follower too | not run | 84.0 s | 87.3 s, one election |

**Running eight blocks ahead** costs nothing at the reference constants, but it failed `TestALeaderWithASlowDiskCannotStopTheTicks`. With blocks of 250 ms and flushes of 2 s, the leader
stalled now and then, and was too seldom late to hand over. The test is right that such a disk should not lead, so we kept it and took the smaller number.

**We did not time the whole commit,** though that would also catch a leader whose links are slow. When every disk is slow no heir can do better, and an election whose votes take longer to store
than its timeout never ends. So a leader answers only for the time since the majority had the block. That left out a slow link at the leader, which was [a mistake](bugs/bug-29-a-leader-that-cannot-commit.md).
