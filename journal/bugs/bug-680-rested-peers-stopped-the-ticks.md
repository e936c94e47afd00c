# Bug 680: rested peers stopped the ticks after a death

**How it showed.** With the option `hearing`, `smoke` once broke `no_ticks` on crowded cores. Nine blocks were no ticks, from just after a new leader's election until the old one was started again.

**The cause.** A leader rests a follower whose probes meet a queue, and counts it as lost until it has been probed in full for 6 s again. We had made every replica probe as a leader does, rests and all.
A replica that rests two peers has none to spare, so its clock slows and then stops when a third dies. With one replica dead, two such replicas stop the ticks. With relays only a leader rests anyone, and a new leader starts with no rests.

**How we knew.** Fifteen more runs on crowded cores all passed, with a trace of each slow round. In eight of them some replica had two peers at rest, and in several its pace fell as low as 0.13 once the leader was killed.
We did not see two do so at once, and the failed run's logs were lost. So the mechanism is shown, and that it caused that failure is an inference.

**The fix.** A replica that hears rests no peer. Rests spare a follower with a link of a megabit, and with `hearing` every replica needs a leader's link anyway.

**The test** is `TestAReplicaThatHearsKeepsItsPaceWhenAPeerDies`, which failed before.
