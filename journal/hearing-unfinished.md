# What the new hearing still needs before the relays go

Design, figures and changed tests: journal/hearing.md. Rules: docs/protocol.md, "Every replica hears the seats".
Code: rules/game/work.go, rules/worklist, replica/hearing (pure), seatport/{hearing,player}.go, replica/{hearing,uploads}.go, proofs/worklist.pml.
Turn it on with `hearing = true`, or KESTREL_DAEMON_HEARING=true (drills, devnet, tools/outside, internal/replica's tests).

## Run with the option
smoke, bisection, chaos, ports, flood (306 blocks) pass. chaos, flood and dawdle were run before the fix of 680, and chaos and flood before a flooded leader stopped handing over.
internal/replica passes (short and real-clock; four tests are pinned to relays, with heirs). `KESTREL_LONG=1 KESTREL_SEEDS=30 go test ./internal/replica/hearing` gives the table; greedy liars 629.

## Fails with the option
- `dawdle`: 556 blocks, all promises held, but block_gap_max_ms 5,477 > 3,000. Bug 681, open, cause only partly known. Relays have it too.
- `starved`: all promises held, but it expects tick_gap >= 900 ms from one starved leader (484). Needs an heir that starves three replicas, checked by someone else.

## Not run
siege, worst, storm, jam, cold, wiped, hang, rekey, every outside theme, tools/repro, tools/peerfaults but far-seat. A real jam (interface counter) or beacon at a follower: unit tests only.
Expect these to need restating, by someone who has it checked:
- The checker's `no_ticks` allows 3 idle blocks and excuses only a starved *leader*. Debt can outlast the lane (3,000 proofs at once with others open: about 14 idle blocks), and three starved followers stop ticks.
- `worst` expects full_blocks >= 30; a tick now stops short of a full lane, and a seat makes one claim a call.
- outlast_test.go and internal/lab/leech drive package round, and have no heir with the real ledger. chain/slow.go still derives the relays' bound.

## Where to attack
- The 640: the greedy liars hold the link 84 s (the formula proves only 78), and only three plans were tried. A full block took ~3 s to commit on a lossy 100 ms link: Raft's streams have no BBR.
- Debt's cap (hearing/round.go mostDebt); late claims; a lost flooded move has no repair but the hand-over after 4 s; a call counts as a leader's report; ErrRefused lasts for the term.
- Heads take Claimed, Rival and Ticks from the followed call, which can be a long round old, and differs between replicas.
- A replica that restarts reports a round done after 1.25 s, though no seat has dialled it again: it counts as one of the two bad paths.
- Pooled moves are held twice (decoded and encoded): up to 250 MB at the reference.
- `go run -C tools ./mutate hearing` has 1,986 edits. The first 750 were run once (not pool, round, seat, turn). No metric counts rounds, void rounds or closes.
- Of the simulated cluster's tests for the eight bugs, only 283 and 547 fail with relays. 75 has a real-probe test. 158 and 321 go with the tunnels.

## Several games
List, Index and turns take many games and payouts. A claim is asked only in the game whose inputs the backing names (turn.go claimOf, backed); head.go tells of Standing.Closed's game.
seatport's unrecordedParts asks for parts only while Recording or Resting. Report sections 1 and 2 are kept for presence and endorsements, and nothing writes them.

## To delete with the relays
replica/desk.go; in leader.go the body of run, lane, lostMove, placeLane; ledger/lane.go; game/backed.go; package round (first move NextDue, ShareOf, Share, Allowance, and download.go's ErrUnasked);
seatport/{play,relay,lag}.go (keep errDeaf), keepTime and setLeading in jam.go, sweep, tryCut, look, applied and `rounds` in loop.go, Lead/Cut/Applied/Follow and View.Claims/Ticks in port.go, the tunnel half of admit.go;
echo/rest.go and Forbearance, with the hand-over in probes.go; proofs/tick.pml; `withRelays` and the tests that use it; the consensus files that [hearing](hearing.md) names. Then unmark 43, 75, 158, 212, 240, 283, 321, 547.

## Not run under the option, on real processes
- Outside themes, 3 cores, about 2 min each. Needs `npm ci` to work (or no npm on PATH):
  `KESTREL_DAEMON_HEARING=true tools/outside/run 1 stale_followers,lone_follower,uncalled_follower,second_hand,swallowed,dumb_leader,heartbeats_only,halted_rekey,restore_unseen,twins`
  and then all of them: `KESTREL_DAEMON_HEARING=true tools/outside/run`.
- Every tools/peerfaults line of .ci/attacks.txt but far-seat, with `KESTREL_DAEMON_HEARING=true`; also restarted-followers [wiped], excused-leader.
  Expect those that read relay-specific /readyz text (no-ticks, no-beacon, deaf-leader) to need restating.
- scenarios' TestWhoever... (twins and redialling on real processes). Twins have had no test under the option.

## Open
- A full 3.3 MB block seems to take ~3 s to commit at 100 ms and 0.1% loss (inferred from block times); the bound assumes 0.5 s. An 8 MiB lane was not timed:
  it needs a real trace (`kestrel load --trace-steps`) and lies on seals.
- Limits of rule 10: a start still reads the log and the archive before it opens its ports; links can be dropped by their ALPN in both directions; a behind follower gives no annals or old inboxes.
- With 3 million accounts a replica peaked near 510 MiB. That was not measured with full inboxes.
- Liars reach one replica with `kestrel attack --leech --seat-ports none,ADDR,none,none,none`. Scenario files have no key for it, and internal/lab/leech/play still aims at the leader.

## Deleting the relays (validator's side)
Delete seat/{spares,stake,work}.go and the relay half of dials.go (relayPort, follows, believes, suspect, hearing()), Backing.Reserve, Ask.Repeats, Head.LeftOut,
the Hearing flag (keep Signed), consensus.Config.Variant and Config.variant(); in replica/seats.go the `!r.hearing` branch of viewOf and the hearsay in readOwnView.
validator/status.go still says "the leader" for News.Leader, which under the option is any replica that shows the backing.

## For continuous settlement
wants.go has namedStates and namedInboxes (three fixed roles): extend those from the Summary, which grows by sections. Endorsements can travel as Share()d moves or a new tag.

[stealing-hearing](stealing-hearing.md) has the attacks, whose fixes came after the figures above.
