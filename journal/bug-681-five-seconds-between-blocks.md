# Bug 681: five seconds between two blocks, on slow disks

**It is open, and its cause is not known.**

**How it showed.** `dawdle` was played once, with the option `hearing`, on five cores of a busy machine. Every flush took 450 ms, and each block held about 2.4 MB of proofs.
Blocks 130 and 146 came 5.5 and 5.0 s after their parents, where the scenario allows 3 s. So it fails. No other gap passed 2.3 s, the wait was 556 blocks and 1,116 s, and every promise held.

**What we know.** No block waits for a round. A bystander's request waited 5.4 s too, which points at the commit and not at the seats' loop.
The two are 16 blocks apart, which is about one of the log's memtables. The log's store alone takes three flushes for the write that begins a new one, and one for any other. That is 1.35 s, so it is not the whole cause.
We have not looked at the archive's index or at snapshots.

It is not the option's doing. A short form with relays (a window of 90, and no flood or late lie) had gaps of 5.6 and 4.5 s, and one of 6.2 s in which the leader handed over for a slow log.

**The tests.** `TestALargeBlockWaitsForOneFlushOfTheLog` is marked, and shows only the log's part. `KESTREL_DAEMON_HEARING=true kestrel drill scenarios/dawdle.toml` shows all of it.
