# Bug 312: no stream began among distant replicas

**How it showed.** In the outside check of `d1fb93a`, with seed 31. Three followers were 200 ms from the leader and back, and blocks took 400 ms. The ledger ran, but the watcher and all three providers heard no block for two minutes, until the links were mended.
They said that they were not ready, and no answer was wrong. The rule for P66 broke, since one of them also had a bad disk, but that was not the cause.

**The cause.** A query then took 0.6 to 0.8 s, since a replica must first hear from a majority. `Follow` gave each replica half a second to begin its stream.
The client's patience doubles when all replicas are silent, but any answered probe resets it, and probes are answered at once.

**The fix.** A follower has a patience of its own. It doubles each time that every replica has let a stream time out with no message, to at most eight times the usual or 10 s. It is reset when a stream begins promptly.

**The test.** `TestAStreamBeginsThoughEveryReplicaIsSlowToHearFromAMajority`, on a simulated clock, got no block in a minute before the fix. With the theme played again on the same seed, all four kept following, and all 90 rules held.

**What it cost.** While streams begin slowly, a replica that falls silent is left later.

**Where it is weakest.** A provider still stopped buying for moments in that run. We did not look for the same cause in the TypeScript client, and nobody else has attacked the fix.
