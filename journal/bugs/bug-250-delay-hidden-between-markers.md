# Bug 250: a path could hide delay between two markers

**How it showed.** By reading the fix for [bug 65](bug-65-a-relay-that-is-only-slowed.md), and then on a simulated clock. With markers that took 440 ms, a tick left out even a single proof, and no tunnel failed.
No theft was run on real processes. The simulation has no accounts, which would notice the longest of its delays unless they were [held back](bug-131-accounts-that-were-held-back.md) too.

**The cause.** Only one marker was away at a time. A path can tell markers by their size. It could hold an answer from just after one had passed the follower until the next was due back, which is two markers' time.
With the question that made three for each trip, and the round gave back two.

**The fix.** The leader sends a marker in every sweep, and times the oldest that is away (`Rounds.Marked`). So there is one close behind each question and each answer.

**The test.** `TestAPathThatHidesItsDelayBetweenMarkersIsWaitedFor`. With one marker at a time it fails, under the old limit and under that of [bug 213](bug-213-moves-that-fail-a-long-tunnel.md).

**What it cost.** The protocol is `kestrel-tunnel/5`, since a follower must now send back as many markers as it gets. A distant tunnel carries as many of them as a near one did.

**The attack on the fix.** Only read. A marker keeps its place behind its own tunnel's bytes on a trunk too, so a queue that liars make there is timed like any other delay. No hole was found.
