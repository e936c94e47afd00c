# Bug 3: a leader that could not be relayed to went on ticking

**How it showed.** The leader's link lost the validator's packets, and new calls to the peers' port. Raft's old streams went on, so it kept the lead.
The validator reached four sound followers, none could relay it, and a lie took half the escrow (`tools/peerfaults/deaf-leader path`).

**The cause.** Only Raft's control stream decided who was alive. A follower that failed to open a relay told nobody.
There was a twin: a relay left TLS after its handshake. So the path could read which seat it was for, and drop, change or reset just that one, and the follower could not tell that from the leader hanging up on a liar.

**The fix** is in `consensus/tunnel.go` and `consensus/duties.go`.

- A tunnel stays inside TLS, and each end says goodbye in it. Any other end is the path's doing.
- At every tick of Raft, the leader and each follower tell each other on the control stream how many bytes they have put into each tunnel. Bytes that were announced and do not come are the path's doing too, unless the receiver is not reading.
- A tunnel that cannot be opened, breaks or is held up counts against that follower's way for ten minutes. A later success does not clear it, since that may be a liar's relay.
- If a failure leaves the leader and the followers that have none no majority, no block is a tick. After 4 s it hands over, to a replica that has not lately done the same. A follower that is silent counts as failed, or the path could hide its word.

Raft hears none of this, except as an offer of the lead. So if every replica has the fault, the lead goes round and blocks go on. The models in `proofs/` are unchanged: they already allow any block to be no tick, and any leader to be deposed.

**The tests.** `TestALeaderThatNoFollowerCanRelayToDoesNotTickWithoutTheSeat` and `deaf-leader` are the reproductions. `TestNoHarmToItsRelaysLetsALeaderTickWithoutTheSeat` harms relays in eight ways, and leaves all else alone.
`TestTheLeadReachesTheOneReplicaThatIsFit` shows that two bad replicas do not pass the lead between them.
`TestNothingThatATunnelsUsersDoCountsAgainstTheLeader` plays the liars, and `TestBlocksGoOnThoughNoLeaderCanBeRelayedTo` gives the fault to all.

**What it cost.** The protocol is `kestrel-tunnel/3`. Relayed bytes are encrypted twice and copied once more at each end, where a relay takes three files, and two goroutines. Each pair of leader and follower exchanges 25 more small messages a second.
Three real failures in ten minutes, or one while two replicas are down, cost 4 s of ticks and an election. The validator still loses the ticks in which it tries three followers, which is up to 5 s each.

**What failed.** The first form broke `chaos`. A follower was elected while it still dialled the frozen old leader, and held that failure against it as a follower. When two others froze, it stopped the ticks.
Now only tunnels to the term's leader count, and only a new failure can stop the ticks. These failed on paper:

- Probing each second with a new connection. A path can let probes pass, and hiding a peer from Raft halts the ledger if nobody can dial.
- Counting the bytes of a bare tunnel. A path can change a byte and leave the count alone, and the leader then hangs up as it would on a liar.
- Excusing a break once either end has hung up. The path could then swallow each refusal, and the notice in it, unseen.

**What was left** was [bug 65](bug-65-a-relay-that-is-only-slowed.md), which is now fixed. So is [bug 175](bug-175-liars-depose-a-starved-leader.md), in which liars asked for more handshakes than a slow machine could make.

**The attack on the fix.** It fell once on real processes, to [bug 130](bug-130-followers-that-were-kept-behind.md), and once in a test of its rule, to [bug 131](bug-131-accounts-that-were-held-back.md). Both are fixed.

- A relay carried a whole dispute between real replicas under a filter like their unit's. systemd's manual says that `socketpair` is not filtered. systemd itself was not run.
- One tunnel echoed 260 MB a second in a test, on four crowded cores.
- In the same test, four followers each opened 200 tunnels at once, four times. All five replicas shared those cores. In the first wave 85 took over 2 s, which stopped the ticks, and in the others none did.
  So liars could depose a leader that is starved, which is [bug 175](bug-175-liars-depose-a-starved-leader.md). That was not tried on a leader with cores of its own.
- These were only read, and no way was found: filling a tunnel until a write times out, racing the goodbyes, and using up the knocks of the peers' port.
