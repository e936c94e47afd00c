# Bug 3401: a queue stopped the spare calls

**How it showed.** An attacker kept a queue of 80 ms before three replicas, cut them for 0.5 s, and sent two bursts at fixed times after the hang-up. Those hit the seat's SYN and its first repeat. Six [waits](../recalls.md) of 20 ended without the seat.

**Cause.** A spare call gave up on its hails after 160 ms. The probes allow a queue of 200 ms, which adds to a sound path's 100. So only the ordinary call was left, and TCP repeats a SYN after a second or more.

**Fix.** It waits 400 ms, and sends no more than before. [The runs](../stealing-recalls.md) have the figures.

**Test.** `TestASpareCallWaitsOutAQueueThatTheProbesAllow`, which failed before.
