# Every replica hears the seats

## The problem

Only the leader asked seats for moves. A validator that could not reach it went through a follower's relay, so the leader had to infer, before each tick, what had become of every relay.
That inference grew tunnels, trunks, detours, markers, helpers and spares, and caused 78 bugs. Eleven were open, and the journals of 75, 158, 283 and 321 each record a fix that was built and thrown away.

## The options

| | every replica hears | repair the relays |
|---|---|---|
| 550, 571, 574 | closed by [parts in memory](parts-in-memory.md) | the same |
| 43 | 631 blocks in a model, for 662 | 634, with overlapped commits |
| 547 | gone | needs a new protocol for tunnels |
| 158, 212, 321 | gone | stay |
| 240 | closed in simulation | stays: the only idea left was to ask on every path |
| 75, 283 | closed before one or two replicas | stay |
| lines, as estimated | 3,400 out, 1,300 in | 700 out, 900 in |
| several games at once | the list grows | a lane must outlive its block, and presence depends on relays |

We chose the first. It loses three things. A validator whose only replica is starved or flooded is censored, even if that one leads. A validator with one slow path loses ticks, where a round used to wait up to 1 s a trip.
And every replica needs a leader's link and processor.

## Designs that lost on the way

| design | what broke it | instead |
|---|---|---|
| A round for each block | The commit and the trips come out of the round. Greedy liars made the wait 738 blocks. | The leader calls rounds, and a tick needs one on the block before the last tick. |
| Wait for every replica that is in touch | One half-working replica slows every tick, or is stepped past. | A majority reports, and each new move stops every clock. |
| Each clock stands only for its own held link | Liars send all their copies to the one replica that hears the seat. A move waited 45 ticks. | Every clock stands for the greatest held time. |
| Claims pooled by their span | A seat with one bond gives two replicas two claims, and each clash costs a block: 915 in all. | A slot for each seat and call. |
| A move needs its sender's seat | A liar answers first and leaves. Spin finds the missed tick. Holding back unstakes would have held them for ever once epochs overlap. | The ledger takes splits and proofs from anyone. |
| Hand over after a slow round | Permitted answers made a round 7.9 s late, so liars could force elections. | Only silence or a missing move counts. |
| Followers pull blocks around Raft, or carry its bytes for each other | A wrong pulled block would count as stored. Carrying needs routes, which is what broke detours, and fails with a hung disk. | The call carries the work list, so a follower needs no block. |
| A reach of 400 KiB | On real TCP with 0.1% loss, 3,184 proofs used 3.7 to 5.2 s of the clock. Reno and Cubic used 4 to 17 s for 215. | 600 KiB and BBR: 0.74 s. |
| Every proof weighs 40 KiB, and no debt is forgiven | `flood`, `siege` and `worst` lost 25, 43 and 43 blocks in a model. | A step's proof weighs 4 KiB: 11, 18 and 43. With debt capped by the open questions too: 4, 10 and 23. |

## What building it changed

- **A page can be due again.** A block takes a page that the escrow cannot cover, and pays nothing. If a deposit comes before the next call, the page is still listed and still pooled, so nobody would have asked for it or offered it again. At each call the leader now queues again what it has placed and the list still has.
- **A term has a nonce.** After a restore the same signer can use the same term and height for another list, and bitmaps would be read against the wrong one.
- **A flooded move names its term.** The links send no move to a peer that has sent it. A move from the old term could otherwise be pooled under the new, and never go back to a sender that had since cleared its pool.
- **A call counts as a leader's report.** Otherwise a new link would replay a pool before its receiver followed the call, and those moves would be lost.
- **Calls can come close together,** since an idle one closes at once. A line that owes answers from two rounds ago is therefore asked nothing, and is reset only once it has had a round's time.
- **The list has each seat's playing key.** A thief at a replica with an old head could otherwise fill the honest seat's slot.
- **A backing names only claims and due nodes.** The list has no others. No validator or attack of ours backed any other.
- **No peer's probes are rested** ([bug 680](bugs/bug-680-rested-peers-stopped-the-ticks.md)).
- **A flooded leader keeps the lead.** A flood follows it, and each election costs blocks.
- The list is sent whole, and [the links](links.md) compress it against the last. We wrote no format for differences.

## Evidence

**The list** equals `Game.Due` in 2,000 random games, and every test of the ledger checks its moves against it too. The largest game has 6,398 due nodes, and is listed in 3 to 12 ms.

**The model** is `proofs/worklist.pml`. It has no time. Each of five rules gives a counterexample when it is taken out.

**The simulation** in `internal/replica/hearing` drives the real package. The prototype's figures came from a copy of the rules that had no slots for claims, and whose reports waited behind moves.
A lie is allowed 12 ticks before any budget. Each row is the worst of 30 seeds (`KESTREL_SEEDS=30`), with up to 3,184 lies.

| setting | ticks for a move | best lie | the prototype's |
|---|---|---|---|
| five paths, or two held; stalls, floods, new leaders | 2 | 11 | 2, 12 |
| two replicas dead or flooded | 2 | 11 | 2, 11 |
| four paths held or cut; the fifth replica with one peer | 2 | 12 | 2, 11 |
| one path; liars send all their copies there | 2 | 12 | 2, 12 |
| one path; links that restart slowly, as without BBR | 3 | 13 | 3, 13 |
| one path; that replica 0.25 or 1 s further away | 3 or 4 | 12 or 17 | the same |
| one path; that replica stalls and is flooded at times | 6 | 18 | the same |
| one path of 15 or 5 Mbit/s | 14 or 138 | 23 or 167 | 14 or 147, 23 or 165 |

Each rule was taken out by itself. A move then waited 5 ticks with no debt, 34 with none for the peers' moves, 40 with no time for the peers' held links, 3 with a round one block older, and 8 with two reports.
The moves of `flood`, `siege` and `worst` lose 0, 0 and 5 blocks, for the prototype's 4, 10 and 23. That is no gain of the code's: a seat now makes one claim in each call, which spreads the lies over 16 rounds.

**The greedy liars** make the wait 629 blocks, with commits of 500 ms and followers 160 ms away. The prototype gave 631 for the same plan. It weighed each claim as 5,400 bytes of debt, and we weigh it as a split of 4,182, though a claim really adds none.
Their copies hold the link for 84 s, which is more than the 78 s for which the formula proves 640. With commits of 333 ms the wait is 616, and with followers close by it is 612. Two other plans gave 624 and 614. We did not search again.

**Whole disputes on a simulated cluster** (`TestWhenEveryReplicaHears…`) have 96 lies, and the faults of bugs 43, 75, 158, 212, 240, 283, 321 and 547, a hung disk, and a shut gate. No move waited more than one tick.
We played them with relays too. Only those of 283 and 547 failed, where a move waited 3 and 5 ticks. The others are too small to hurt the relays, so they show the outcome and not the gain.
For 43, 212 and 240 the gain shows only in the simulations above, and for 75 in the test with real probes.

**Real processes** on one busy machine, with four or five cores, and scenario files unchanged. Each was played once or twice, apart from `smoke`.

| scenario | result |
|---|---|
| `smoke` | It failed once, for [bug 680](bugs/bug-680-rested-peers-stopped-the-ticks.md). It passed 16 other runs before that fix, and one after. |
| `bisection`, `chaos`, `ports` | They passed. |
| `starved` | Every promise held, but it fails, since it requires that a starved leader makes some tick 900 ms late. The longest gap was 484 ms. It needs an heir that starves three replicas. |
| `flood` | It passed. The wait was 306 blocks, for the relays' recorded 313. The best lie reached 140, for 117, but the wiped validator had half the cores. Each replica used 163 to 201 s of processor time, and at most 1,135 MiB. |
| `dawdle`, which is new | The wait was 556 blocks, with flushes of 450 ms, and 39 were no ticks. It failed on the gap between two blocks: [bug 681](bugs/bug-681-five-seconds-between-blocks.md). Its liars are much weaker than the greedy ones, and its replicas are not distant. |

The bound assumes that a block commits in 0.5 s. [On delayed, lossy links](links.md) a full one seemed to take 3 s. That is not the hearing's doing, but 640 is not shown for such links.

**Mutations.** A run over a third of the package's edits left 133 alive. They showed missing tests of the held time's reset, a lane's count of moves, the first block of a chain, and the keys of flooded moves. We added those, and did not run it again.

## Tests that changed

| test | change |
|---|---|
| `TestDisputeBurnsTheLosersBond` | It no longer expects `unbonded` for a split. Its heir is `TestASplitOrAProofNeedsNoSeat`, and the pool's and the API's tests still expect `unbonded` at the public port. |
| The checker's case "a vacated seat plays on" | It is now "a vacated seat claims", since the checker's model follows the new rule. |
| `TestANewLeaderAsksTheSeatsThatWereConnectedToIt` | It finds the leader by a head's `Leader`, and not by its sender. With relays those are equal. |
| `wiped`, in the tests of bad disks | It waits for a head that names a message, where it used to fail on an earlier one. A distant follower's signed head may be a block old. |
| `TestNoHarmToItsRelays…`, `TestNoHarmToItsTrunks…`, `TestBlocksGoOnThoughNoLeaderCanBeRelayedTo` | They always use relays, since they wait for a failed tunnel to depose the leader. Their heirs are `TestNoHarmToItsLinks…` and `TestBlocksGoOnThoughNoReplicasAreLinked`. |
| `TestALeaderWhoseLinkLosesPacketsMakesNoTickAndHandsOver` | It always uses relays. Its heir is `TestWhenEveryReplicaHearsTicksStopOnlyIfThreeLinksLosePackets`. |

## What no design can do

- Tick with a replica dead, and protect a validator whose only replica is starved or flooded. Those look alike.
- Wait for an arbitrarily slow path, and bound the wait. Liars can imitate such a path.
- Tell a silent liar from a seat behind a flooded shared uplink, without a beacon.
