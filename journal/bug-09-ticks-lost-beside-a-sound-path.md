# Bug 9: ticks were lost though a path was sound

Four of its five parts are fixed. **The fifth is open.** The figures are from real sockets, with blocks of 0.4 s and a stand-in for the game.

| fault | before | now | test |
|---|---|---|---|
| The seat reaches one follower, and the leader changes ten times. | 11 ticks | 0 | `TestANewLeaderMakesNoTickBeforeASeatCanHaveARelayToIt` |
| It plays through a relay, and the leader stalls four times. | 4 | 0 | `TestALeaderThatStallsDoesNotCostARelayItsTurn` |
| Its twin hangs. | one in three | 1 | `TestAValidatorThatHangsCostsItsTwinOneTickForEachPath` |
| Twins each have two short silences. | 54 calls in ten ticks | none | `TestTwoValidatorsThatShareAKeyStopDialling` |
| Answers are swallowed on four paths. | 12 or 16 | **16** | `TestWhoeverSwallowsAnswersOnFourPathsTakesOneTickForEach` |
| The fifth is also broken for a round, four times. | all 60 | **all 60** | `TestEachBreakOfTheLastSoundPathCostsOneTickForEachPath` |

## What is fixed

- **A new leader.** The first call for a relay only fetched the leader's notice. The seat now takes the certificate from its roster, so that call succeeds. The leader still does not wait,
  so a new one can cost a tick if a whole lane is due at once. We did not take the first rounds of a term out of the clock, since a leader that changed every three blocks would then stop it.
- **A stall.** The seat dialled again, and the follower dropped the relay that had the turn. It now keeps up to four, and the leader, which knows who has the turn, ends the others.
- **A hung twin.** Each of its new lines went to the front. See [bug 60](bug-60-one-twin-used-against-the-other.md).
- **Twins that redial.** They shared four lines and one relay at each follower, and pushed each other out. Each now keeps half of every way.

**What that broke.** `rotation` then failed once with a `slow_move`, amid censored ticks, on a crowded machine. Its report was lost, so the cause is not proved. But in a trace of that epoch the censor's passes moved
the turn onto relays, which are now made sooner and kept, and 19 of 29 turns on a relay missed their tick, against 18 of 156 direct ones. In a second trace none of 13 did.
A pass is the validator's own word, so it no longer moves the turn from a direct line to the same validator's relay, unless that line also owed an answer at a tick (`TestAPassMovesTheTurnToARelayOnlyIfTheLineWasLateToo`).

**What it cost.** A seat can hold two relays at each follower, and four while the leader stalls. Each holds at most 256 KiB.

## What is open

The seat looks for a sound way by trying the direct one and the next follower by turns. Each try costs two ticks, since the next line sends its backing only once the following round has begun.
So the search costs four ticks for each follower that comes before the sound one. The worst case was 16 before too, if the sound follower was the first: the call that failed made the seat skip it, and now it skips none.

Each miss begins the search afresh. By arithmetic, someone who holds four paths throughout and breaks the fifth in 19 chosen rounds outlasts a window of 300. On real processes, with a window of 35 and a budget of 10, two breaks had a lie confirmed, in the one run that was made.

**What was tried.** A prototype kept all five ways open, and had the leader ask on the one that failed longest ago. It lost 4 ticks, and 5 for each break. But cutting leaders off then confirmed a lie, one lost answer
could stop all later epochs, a liar could make a sound relay fail, and it failed `chaos`. It needs all of these before it is safe:

- A way is blamed only when the tick is applied, and only if another way shows that the seat was there.
- Parts are asked for only on direct lines.
- A relay whose follower the leader does not hear is passed over within the round.
- Each relay is served outside the follower's loop.
- The order of the ways is kept by place, and survives a change of leader.

Even then 60 breaks would do, against a budget of 90. A leader that asks on one way at a time cannot tell the broken path from the held ones, and asking on all five does not fit the link.

**A second attempt** had the seat open every way once a turn was slow or a link had failed, for as long as ticks count. The leader asked on the way that had lost an applied tick longest ago, and pinged the lines to pass over dead ones.
Four held paths then cost at most 4 ticks, four breaks at most 24, and eight new leaders 13 or 14 where they cost 38 to 40. The two attacks that broke the prototype failed on real processes.
But it has not been shown to be no worse when cores are short. On three cores `chaos` failed twice in two runs with a `slow_move` in epoch 7, where the code without it failed once in one run for another reason.
In repeats of that epoch, 3 of 19 failed against 1 of 19, and 30 of 128 turns missed their tick against 14 of 105. Most of those misses were on direct lines, just after a restart. The extra calls may be the cause, or chance. So it was not kept.

A second person then found a theft in it: whoever holds the leader's link delays the idle relays' answers to the pings, and the held direct way keeps the turn for 20 ticks of 20.
With that mended it passed `chaos` and `rotation` once each on eight cores, and [bug 215](bug-215-a-collection-in-every-round.md) explained some of the slow moves. But it is still worse in one case.
With four paths held and the fifth broken four times, it lost 20 ticks of 40 instead of 14 if the fifth led to the leader, though 22 to 24 instead of all 40 if it led to a follower.
One of its tests also ended exactly at its limit in two runs of nine, and nobody has attacked the mended form. So that is not merged either.

**A third attempt** left the search as it is, and ranked no ways. After trouble in a game the seat kept a spare relay through every follower. When a turn's line had kept a question for a quarter of a round,
or had ended, the leader repeated the open questions on all other ways, and the first answer counted. Those answers did not hold the clock back.

| he holds four paths, and | without it | with it |
|---|---|---|
| does no more | 16 ticks | 1, and once 5 on overloaded cores |
| breaks the fifth four times, if it leads to a follower | all | 4 to 9 |
| the same, if it leads to the leader | 14 | 4 to 7 |
| the leader changes at every fifth tick | 29 of 30 | 0 to 2, and once 5 on overloaded cores |
| breaks the fifth up to five times, on real processes | the lie is confirmed | the truth is |

It passed `chaos` once. **But it is worse when cores are short, so it was not merged.** Under the race detector on crowded cores, `TestASeatFindsAWayToTheLeaderThatCarriesItsMovesInTime` finished none of its cases in 40 s, and then two in 36 s.
Without it five finished in 40 s. The likely cause is that a line which is only slow counts as stalled, and four more copies of its answers keep it slow. Counting only a silent line as stalled finished three in 36 s.
Each figure is from one noisy run. What is left to try is that the seat sends repeated answers only while the turn's own line has none to send.

It would not have closed the bug either. A held line can let each trip through just in time, and swallow the last. Each such tick costs him at least 21 proofs, and in a model the proofs of 199 seats bought 152 ticks.
And a liar could have each of its answers read up to eleven times, which counts as a jam if it fills the link.

`TestWhoeverHoldsFourPathsAndActsAtRandomTakesFewTicks` lost up to 8 ticks where 4 are allowed. Its seeds do not replay the timing, so it cannot carry a mark, and runs only when `SEEDS` is set.

**The attack on the fix.** The 16 ticks are no loss against the old 12. We ran that test with the sound path at each follower in turn, on real sockets:

| sound path to replica | 2 | 3 | 4 | 5 |
|---|---|---|---|---|
| `a70a977` | 16 | 4 | 8 | 12 |
| now | 4 | 8 | 12 | 16 |

Beginning one port later would give the test its 12 back, and the attacker would choose another follower. So we left it.

By reading, a lone validator's stale lines cannot be renewed. A line takes the turn only with a backing that was held back, a validator sends one for each game, and no new line sends any while an older one is sound.
So they cost at most 11 ticks in each game and term, on top of the search. On real sockets, someone who kept all 8 backings of a search and let one through in each round took 5 more ticks, and then none in 27.

The two attacks that broke the prototype, cutting off leaders and holding the paths to the followers, both fail against this code on real processes.
