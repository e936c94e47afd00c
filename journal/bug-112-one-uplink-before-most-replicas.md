# Bug 112: one uplink before most replicas

**Part of this bug is open.** It is what remains of [bug 5](bug-05-floods-that-no-counter-showed.md).

**How it showed.** Five real replicas reach each other without crossing their flooded links. The flood is for a neighbour, so no interface counts it, and the liar took half the escrow.

    PRIVATE=1 ALL=1 SITE=1 MBIT=10 RATE=14 SIZE=500 tools/repro/flooded-link.sh upstream

It first showed with `NEAR=1` in place of `SITE=1`. That gets past the links by the replicas' own routes, which is [bug 170](bug-170-probes-took-a-private-route.md), and the honest validator now wins it as it stands.

**The cause.** Nothing that the leader trusted lay beyond the link. It saw only that one seat did not answer, and any liar can look like that.

**The fix.** The operator names *beacons*: hosts at other sites that run `kestrel beacon`, which returns each probe as it came. The leader makes no tick unless one that is over 2 ms away is sound.
A beacon needs no key, since the leader seals each probe for itself. The runbook's first start names two.

A replica that names none, and finds most of the ledger within 2 ms on other machines, makes no tick and is not ready, unless `without` lists `uplink`. It does not exit, since it learns this only
from its running peers, and the ledger can still save moves. If some replica is at another site, the lead passes to that one.

**The tests.** With `BEACON=1` the command above made no tick for the lie, and the honest validator won. `TestReplicasThatShareAnUplinkTickOnlyWhileSomethingBeyondItEchoes` has the rule, and `tools/peerfaults/no-ticks` the refusal.

**What it cost.** Replicas at one site need two more hosts, and a megabit a second to each. A flood of all the beacons stops the ticks. Replicas in the zones of one region need a beacon or the exception, though their uplinks may differ.
A card has one more field, so among replicas of an older release, one machine is not known as one.

**What we did not do.** Seats cannot be the beacons: a liar could echo in the gaps of his own flood, and if every seat had to echo, one liar could stop every withdrawal.
Nor can the replicas at other sites be required, since two dead ones would then stop the clock.

**What is open.** Two kinds of ledger still tick without a beacon, and can be robbed as before:

- One that has most of its replicas under one kernel. Every trial in network namespaces looks like that, so it is only warned. The command above, without `BEACON=1`, is one.
- One whose replicas are over 2 ms apart behind one uplink, which they cannot tell from separate sites.

To refuse every ledger without a beacon would close both, and would also stop each sound one that is spread over three sites.
`TestAFloodOfOneUplinkBeforeMostReplicasHelpsNoLie` plays the rounds with nothing beyond the uplink, and is still marked as expected to fail.

**The attack on the fix.** On real processes, a beacon whose echoes came back over a private network let a lie win: [bug 225](bug-225-a-beacon-that-answered-by-a-private-network.md). Small datagrams filled a beacon's queue: [bug 228](bug-228-small-datagrams-filled-a-beacon.md). Both are fixed.
A real beacon was sent each size up to 1,499 bytes, in both families. It returned only the two sizes of a probe, once each and no larger, and did not return an echo. So it reflects, but cannot amplify or loop.
Forged and repeated echoes were only read about in the code, and briefly fuzzed: each needs the leader's key, and a second copy counts as a loss.
Also only read: nearness is judged by the last 6 s, so whoever can delay every probe within the site by 2 ms, and lose few, makes a beacon or a peer there seem far.
