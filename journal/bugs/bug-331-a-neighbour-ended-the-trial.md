# Bug 331: a seat on the replicas' own network ended their trial

**How it showed.** In the attack on [bug 112's fix](bug-112-one-uplink-before-most-replicas.md), on real processes. Five replicas and a validator were in network namespaces on one bridge, which had addresses such as the Internet has.
Once the validator had called, the ledger made no tick.

**The cause.** A call was taken to have crossed an uplink by the look of its address alone.

**The fix.** A caller on one of the machine's own networks has crossed no router, and counts as one at a private address does.

**The tests.** The first step of `tools/peerfaults/no-beacon`, and `TestACallerOnOneOfTheMachinesOwnNetworksHasCrossedNoUplink`.

**What it cost.** Until a seat has called from afar, a replica without a beacon lists its addresses for each call from a public one.

**What is left.** Namespaces with public addresses and a router between them look just like containers on the Internet. They pay only [while every seat is heard](bug-330-a-sound-ledger-paid-nobody.md), until they name a beacon or the exception.
