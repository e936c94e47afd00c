# Bug 342: one replica with a short retention ended a validator's check

This is a hole in the third fix of [bug 26](bug-26-a-false-state-without-an-alarm.md).

**How it showed.** In a test, one replica had pruned the epoch of a lie, and four had not. The validator gave up its check for good, and raised no alarm. It then deletes the older states, from which a later check could have begun.

**The cause.** It asked what was pruned of whichever head had come last. Each replica has a retention of its own.

**The fix.** A seat's news gives the oldest epoch that any replica which it hears still keeps. A check waits five seconds before it believes that an epoch is gone, since a validator that has just started may have heard only one.

**The test.** `TestOneReplicaWithAShortRetentionDoesNotEndTheCheck`, which failed before. It was not run on real processes.

**What it cost.** A check that cannot be done ends five seconds later.

**The second fix.** The fix's author saw, by reading, that the check still ended if every replica that keeps the epoch was out of reach for those seconds. So the wait is gone, and a replica that is not heard counts as keeping everything.
`TestACheckWaitsForTheReplicasThatItHasNotHeard` failed before. It was not run on real processes.
While a replica stays away, a check that cannot be done goes on asking for one part, and the validator keeps its older state. `trusted_epoch` shows that, as it did.
