# Bug 2891: a provider buys before it has checked past histories

What is left open below was taken up in [who vouches](../who-vouches.md).

**Found by** the tester of the core. A false history with a true end had won, and the provider's disk was then wiped. It bought two withdrawals in the 2.6 s before its alarm came back. With its disk it bought none.

**Cause.** `unchecked` asks only whether the missed epochs have been executed. The status's `checking` also asks whether they have been hashed.

**Open.** No fix has been tried. `TestAProviderBuysNothingUntilItHasHashedTheEpochsThatItMissed` shows it.
