# Bug 112: one uplink before most replicas

**What is left of this bug is a limit; see the end.** It is what remains of [bug 5](bug-05-floods-that-no-counter-showed.md).

**How it showed.** Five real replicas reach each other without crossing their flooded links. The flood is for a neighbour, so no interface counts it, and the liar took half the escrow.

    PRIVATE=1 ALL=1 SITE=1 MBIT=10 RATE=14 SIZE=500 tools/repro/flooded-link.sh upstream

It first showed with `NEAR=1` in place of `SITE=1`. That gets past the links by the replicas' own routes, which is [bug 170](bug-170-probes-took-a-private-route.md), and the honest validator now wins it as it stands.

**The cause.** Nothing that the leader trusted lay beyond the link. It saw only that one seat did not answer, and any liar can look like that.

**The fix.** The operator names *beacons*: hosts at other sites that run `kestrel beacon`, which returns each probe as it came. The leader makes no tick unless one that is over 2 ms away is sound.
A beacon needs no key, since the leader seals each probe for itself. The runbook's first start names two.

A replica that names none is not ready, and [ticks only while every seat is heard](bug-330-a-sound-ledger-paid-nobody.md), unless `without` lists `uplink` or the ledger is a trial. A trial has most of its replicas under one kernel, and no seat has called it from an address of the Internet, [beyond its own networks](bug-331-a-neighbour-ended-the-trial.md).
The replica does not exit, since it learns this only from its running peers and seats, and the ledger can still save moves.

At first only replicas within 2 ms of each other were refused, and any ledger on one machine was a trial. But distance proves nothing, and [an attacker can make it](bug-280-a-queue-made-neighbours-seem-far.md).

**The tests.** With `BEACON=1` the command above made no tick for the lie, and the honest validator won. With `INTERNET=1` and no beacon it made no tick at all, as the rule then stood. `TestReplicasThatShareAnUplinkTickOnlyWhileSomethingBeyondItEchoes` and `TestALedgerOnOneMachineIsATrialOnlyUntilASeatCallsFromTheInternet` have the rule, and `tools/peerfaults/no-ticks` the refusals.

**What it cost.** A ledger needs two more hosts, and a megabit a second to each. A flood of all the beacons stops the ticks. Even a sound ledger at five sites can be held up by one silent seat until it has a beacon or the exception.
A card has one more field, so among replicas of an older release, one machine is not known as one.

**What we did not do.** Seats cannot be the beacons: a liar could echo in the gaps of his own flood, and if every seat had to echo, one liar could stop every withdrawal.
Nor can the replicas at other sites be required, since two dead ones would then stop the clock.

**What is open.** A trial still ticks without a beacon, and can be robbed as before. The command above, without `BEACON=1`, is one. So is a real ledger on one machine whose seats all come from
private addresses, as they do behind a proxy. A ledger whose operator names the exception wrongly, or a beacon that is behind its uplink and has never been within 2 ms, can be robbed too.

**Why no rule can mend that.** Take two runs in which seats A and B back rival claims, and every packet that the replicas get is the same. In the first, A is honest and a flood upstream drops its packets.
In the second, B is honest, and A is a liar who leaves those packets unsent. No replica's probe crosses the uplink, and the judge cannot check a claim whose rival makes no move. So the replicas do the same in both.
If they tick, the lie wins the first. If they do not, a silent liar blocks every withdrawal in the second. The only ways out are a witness beyond the uplink, which is a beacon, or to refuse to run.

What is left is a choice of whom to refuse. Nothing that a replica sees tells network namespaces from containers on a private network, so to refuse those would refuse every trial that is not on loopback.
`TestAFloodOfOneUplinkBeforeMostReplicasHelpsNoLie` plays the rounds with nothing beyond the uplink, and is still marked as expected to fail.

**The attack on the fix.** On real processes, a beacon whose echoes came back over a private network let a lie win: [bug 225](bug-225-a-beacon-that-answered-by-a-private-network.md). Small datagrams filled a beacon's queue: [bug 228](bug-228-small-datagrams-filled-a-beacon.md). Both are fixed.
A real beacon was sent each size up to 1,499 bytes, in both families. It returned only the two sizes of a probe, once each and no larger, and did not return an echo. So it reflects, but cannot amplify or loop.
Forged and repeated echoes were only read about in the code, and briefly fuzzed: each needs the leader's key, and a second copy counts as a loss.
A later attack stole twice more, on real processes: by delaying the probes within the site ([bug 280](bug-280-a-queue-made-neighbours-seem-far.md)), and behind a NAT ([bug 281](bug-281-no-interface-was-checked-behind-a-nat.md)).
The refusals themselves halted sound ledgers: bugs [330](bug-330-a-sound-ledger-paid-nobody.md) and [331](bug-331-a-neighbour-ended-the-trial.md).

**Later: the guess went.** [A trial is now declared in its genesis](../declared-trials.md), so a real ledger on one machine or behind a proxy is no longer taken for one. What is left is a declared trial, a wrong exception
and a badly placed beacon. The argument above covers all three, so they are in the README's limits. The marked test became `TestAFloodOfOneUplinkHelpsNoLieOnALedgerWithNoBeacon`, with the same bursts.
