# Bug 180: a silent liar at a far follower outlasts the promise (open)

**How it showed.** By reading the fix for bug 65 against [the allowance for slow blocks](bug-43-copies-outlast-the-promise.md), which does not count it.

**The cause.** A round now waits for an unfinished relayed turn, by about twice its tunnel's round trip. A liar needs only a relay and one question that it never answers, so it can do that in every round, for no move.
With replicas 400 ms apart a round takes 2.24 s, and a block leaves 1.6 s for it. So 526 ticks take 736 blocks. It helps no lie, and costs nothing where replicas are close together.

**The test.** `TestASilentLiarAtAFarFollowerCannotOutlastThePromise` is marked as expected to fail. It simulates one round, and works out the rest. No real processes were run.

**Why it is open.** No fix was tried. Undoing the wait would bring back bug 65, which is worse. A round could wait only for the part of a tunnel's lag that exceeds the usual, but someone who holds the link could then raise the usual.
