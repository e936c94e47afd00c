# Bug 154: a storm of calls that fed itself

**How it showed.** The drill `stuffing` failed on eight cores of its own, twice in a row. All lies were refuted, but about one block in twelve was a tick, and no withdrawal was paid in 321 blocks. No lie gained.
Shorter runs fell into the same state in one case of six. Stopping the five replicas three times, for 400 ms each, brought it on at once. In one such run a70a977 recovered by itself.

**The cause.** A seat gives up a link that has been silent for half a block, and calls again. It measured that silence by the wall clock, though the heads might be lying unread in its own sockets.
After one hiccup 199 seats replaced all their links, and called for relays. The handshakes took every core, so the seats ran late, found the new links silent too, and replaced about a thousand each second for good.
The leader's sweeps were then so far apart that a round took many blocks.

**The fix.** A seat takes the time for which it has itself been kept from running off each link's silence (`dials.wake`). The shorter it is of processor time, the less often it calls.
Each pause of its loop counts in full, so a link that is truly silent is still given up after ten of them. The rules that go by a missed tick, and by the chain's height, have not changed.

**The tests.** `TestASeatDoesNotBlameItsLinksForItsOwnStall` fails without the fix. `TestASilentLinkIsGivenUpAfterTenPausesHoweverLateTheyEnd` bounds what it forgives.
With the replicas stopped as above, the storm died down in each of four runs. In two of them, beside much other load and before [relays shared a connection](bug-175-liars-depose-a-starved-leader.md), calls for relays went on, and in one of those a third of the blocks were no ticks.
With both fixes it ended within nine seconds, and `stuffing` itself passed.

**What it cost.** A validator whose process is starved finds a silent link later, by as long as it was starved. No format changed.

**What was tried.** The markers of [bug 250](bug-250-delay-hidden-between-markers.md) were suspected first, but the storm also came before they did.

**The attack on the fix.** Only read. No wait for the network counts as a stall, so a path cannot stretch a link's silence. Liars who load a validator's cores can, by as long as its loop is late, but a missed tick or the other replicas' heights still end the link.
