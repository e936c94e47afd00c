# Bug 2054: `safe-to-stop` lets a bad setting reach all five replicas

**Found by** the tester of the operator's tools, with `safe-to-stop-ticks.sh`.

**How it showed.** A rolling restart brought in a mistyped beacon. Every step was called safe, and in the end no block could be a tick.

**Cause.** A replica's own answer said whether it served, and nothing of its probes.

**Fix.** It now says why its probes void its rounds, from the same verdict that the hearing, `/readyz` and the forecast use. Such a replica is unsound, unless the one to be stopped is in the same state. Without that exception a bad setting on two replicas could never be taken back.

The finder suggested the stall that `/readyz` reports. That is set only after three seconds, and only if no other replica is sound, so the loop would have gone on to the last. The answer has the verdict as it is now, and a replica that has yet to probe counts as unsound.

The tester of this fix carried a mistyped `seat_listen` through the same loop, since probes follow the new port. The command now also refuses to stop the last replica to which any validator is connected. It cannot refuse sooner, because a validator may reach only some replicas by design. We first sent a count, which an older peer seemed to give as zero, so that the first upgraded replica could never be stopped. A replica now says when it has none.

**Cost.** The command waits for a restarted replica's first probes.

**Test.** `TestWhenAReplicaIsSafeToStop`.
