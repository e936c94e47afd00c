# Bug 43: seats that send copies outlast the promise

**This bug is open.**

**How it shows.** 199 seats back the same few nodes, give one move away at a time, and each send a padded copy of it. On real processes, together with [bug 44](bug-44-parked-calls-slowed-every-block.md), a withdrawal was paid
671 blocks and 1,343 s after the close. The promise is 640 and 1,281. In simulation, with commits of 480 ms and without bug 44, it is 659 blocks. With 640 seats it is 767.

**The cause.** The bound allows 45 blocks that are neither full nor ticks. That was fitted to one attack, with quick commits and 199 seats. A round's clock stands both for the commit and for the answers' bytes,
so once the commit has used up the half second that a block leaves, every copy is delay.

**The fix.** None yet. Bug 44 is fixed, which takes 200 ms of each block from the attacker. The next thing to try is to ask each seat its questions in a secret order, and give it credit only for those at the front that have been settled.
A spare tick between rounds would shorten the wait more, but would give a lie more ticks, so it is ruled out.

**The tests.** The three in `internal/replica/outlast_test.go`, marked as expected to fail. `go run ./internal/lab/leech/play` plays the attack on real processes.
