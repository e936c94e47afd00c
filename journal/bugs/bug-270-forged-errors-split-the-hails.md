# Bug 270: a stranger could have every hail lost

This is the twin of [bug 111](bug-111-forged-errors-stopped-the-probes.md), at the validator's end.

**How it showed.** A stranger who is on no path sends the validator one forged ICMP error, which the shipped firewall must let in. Its kernel then believes that the path to a replica is narrow, and sends each hail in fragments.
He keeps the replica's room for fragments full, with a few thousand small packets a second. No hail arrives, so he has made [bug 49](bug-49-a-flood-and-no-badge.md) on a sound path, and nothing reports it.

On real processes, under that bug's flood, a lie was confirmed. **One step was staged:** our kernel believed the forged error only down to 1,280 bytes, which carries a hail, and the truth then won.
Most kernels believe it down to 552, so we set the validator's route to that by hand.

**The cause.** Only the probes' sockets disregarded such errors.

**The fix.** A hail's socket does too.

**The test.** `TestWhatAStrangerTellsTheKernelOfAPathDoesNotSplitAHail`, which failed before. In the staged theft the true claim now comes 1 s after the validator's start.

**What it cost.** On a path that really carries less than 1,228 bytes, a router splits the hail, and not the validator.

**What is left.** The same error shrinks TCP's packets, for which no socket has such an option. With 552 bytes, headers take 15% of a validator's link, and not 6%.

**The attack on the fix.** It was only read, and nothing was found.
