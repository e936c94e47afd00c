# Bug 131: a follower's word counted however old it was

**How it showed.** By reading the fix for [bug 3](bug-03-a-leader-that-cannot-be-relayed-to.md), and then in a test of its rule. No theft was run.

**The cause.** A follower counted as silent only after 800 ms without an account. A path can pass one old account in each 700 ms, and so hold back the rest for minutes, with the failures that they tell of.
Two followers must be heard promptly, or nothing is committed. But the other two and the leader were a majority.

**The fix.** Each account carries its sender's count of ticks, and echoes the last that it had from the receiver. Once a tunnel has failed, the leader counts only followers whose echo is at most 480 ms old.
The two prompt followers tell of their own failures, so the path cannot hide them all.

**The test.** `TestOnlyAFollowerThatIsCurrentAndPromptVouchesForItsLeader`.

**What it cost.** 16 bytes in each account. A follower whose round trip is over about 300 ms does not count after a failure. So where three are that far away, one that cannot relay can cost an election.

**The attack on the fix** was only read. No way was found to hide a failure, since accounts share an ordered stream with the answers that commit entries. A follower can still be [kept from having one](bug-130-followers-that-were-kept-behind.md).
