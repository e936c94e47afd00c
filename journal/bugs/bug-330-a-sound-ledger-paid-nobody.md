# Bug 330: a sound ledger without a beacon paid nobody

**How it showed.** In the attack on [bug 112's fix](bug-112-one-uplink-before-most-replicas.md), on real processes. Five replicas with boot ids of their own named no beacon, as every ledger did before there were any.
Nothing was flooded, their only seat played each turn, and no withdrawal was paid.

**The cause.** The rule asked only whether a probe had crossed the uplink. But a flood helps a lie only by keeping some seat from being heard.

**The fix.** Without a beacon, a round is a tick if every seat of the ledger finished its turn in it. A seat that has never called counts as silent, since a flood may be what keeps it out.
Such a replica is still not ready, and says from its start what to set, because any seat can now hold up its withdrawals.

**The tests.** `tools/peerfaults/no-beacon` and `TestWithNoBeaconARoundIsATickOnlyIfEverySeatWasHeard`.
Bug 280's theft with `MACHINES=1 SLOW=always` was run again. The lie gained no tick. After the flood the game made two ticks, and then stood until the script gave up, as it does when a liar falls silent.

**What it cost.** Nothing beyond bug 112's own cost, of which this takes back a part. A ledger with many seats will seldom hear them all, and needs its beacons as before.

**What we did not do.** Distant peers do not stand in for a beacon. Three sites on a private backbone with one way to the Internet give the same round trips, interfaces and addresses as three with uplinks of their own,
and [bug 280](bug-280-a-queue-made-neighbours-seem-far.md) is that theft. So the refusal removes a theft that nothing measured can rule out, and safety wins.
