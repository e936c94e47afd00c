# Bug 33: short bursts stopped every tick

**How it showed.** A gigabit for 360 ms in every 2 s, which lost no packet, kept a withdrawal waiting for as long as it went on.

**The cause.** One full sample of the interface's counter voided a whole round.

**The fix.** The clock gives that sample back, and stands for the next. A steady flood still stops the ticks. The counter could be lenient only once [the probes](bug-05-floods-that-no-counter-showed.md)
voided the rounds in which packets are really lost, so the two changes came together.

**The tests.** `TestAFloodThatLeavesTheLinkFreeDoesNotStopTheTicks` and `tools/pulse/run`. The last assertion of `TestOnlyBytesThatAreNotAnswersJamARound` [was replaced](../changed-tests.md).

**What it cost.** A burst costs its own time and 200 ms more. Where most replicas share one machine or uplink, the probes see no loss. There a burst that does lose packets also holds the clock only for that time.
Pulses that were a little shorter already went unseen there.

**The attack on the fix.** On real processes, where the probes did not cross the link, a flood that had stopped every tick now let a lie win. That is [bug 110](bug-110-lossy-bursts-became-ticks.md), whose fix replaces the cost above.
