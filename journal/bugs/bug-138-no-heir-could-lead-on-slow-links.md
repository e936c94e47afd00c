# Bug 138: on slow links no heir could lead

**How it showed.** In simulation every link grew slow, to 0.4 s each way or more. The leader gave way, and no block was ever made again: there were 9 to 19 elections in each 80 s. A leader that did not give way went on.
Five real replicas on links of 450 ms stopped at block 7, where the release before went on.
So [the fix of bug 29](bug-29-a-leader-that-cannot-commit.md) had turned a slow ledger into a halted one.

**The cause.** Raft deposes a leader that no majority has answered for 0.8 s. An old leader has answers on their way all the time, but a new one waits a whole round trip for the first.

**The fix.** A new leader that has had no majority's answer after 0.4 s gives Raft only each fourth tick, until it has. So it waits about 2 s. Reads rest on no lease, so this changes no rule of safety.

**The test.** `TestReplicasWhoseLinksAreAllSlowerThanTheTimeoutKeepALeader`, with up to 0.72 s each way. The real replicas now settle after two hand-overs, and go on making blocks. On such links they seldom say `ready`, as in the release before.

**What it cost.** A leader that goes deaf just as it is elected holds its followers for 1.2 s longer.

**The attack on the fix** was only read, and found no new way.
