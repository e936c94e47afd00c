# Bug 9: ticks were lost though a path was sound

All five of its parts are fixed. An attacker who also burns many bonds still gains ticks, and may gain enough. That is open, as [bug 240](bug-240-a-held-line-that-keeps-pace.md). The figures are from real sockets, with blocks of 0.4 s and a stand-in for the game.

| fault | before | now | test |
|---|---|---|---|
| The seat reaches one follower, and the leader changes ten times. | 11 ticks | 0 | `TestANewLeaderMakesNoTickBeforeASeatCanHaveARelayToIt` |
| It plays through a relay, and the leader stalls four times. | 4 | 0 | `TestALeaderThatStallsDoesNotCostARelayItsTurn` |
| Its twin hangs. | one in three | 1 | `TestAValidatorThatHangsCostsItsTwinOneTickForEachPath` |
| Twins each have two short silences. | 54 calls in ten ticks | none | `TestTwoValidatorsThatShareAKeyStopDialling` |
| Answers are swallowed on four paths. | 12 or 16 | 1 | `TestWhoeverSwallowsAnswersOnFourPathsTakesOneTickForEach` |
| The fifth is also broken for a round, four times. | all 60 | 5 to 8 | `TestEachBreakOfTheLastSoundPathCostsOneTickForEachPath` |

## The first four parts

- **A new leader.** The first call for a relay only fetched the leader's notice. The seat now takes the certificate from its roster, so that call succeeds. The leader still does not wait,
  so a new one can cost a tick if a whole lane is due at once. We did not take the first rounds of a term out of the clock, since a leader that changed every three blocks would then stop it.
- **A stall.** The seat dialled again, and the follower dropped the relay that had the turn. It now keeps up to four, and the leader, which knows who has the turn, ends the others.
- **A hung twin.** Each of its new lines went to the front. See [bug 60](bug-60-one-twin-used-against-the-other.md).
- **Twins that redial.** They shared four lines and one relay at each follower, and pushed each other out. Each now keeps half of every way.

**What that broke.** `rotation` then failed once with a `slow_move`, amid censored ticks, on a crowded machine. Its report was lost, so the cause is not proved. But in a trace of that epoch the censor's passes moved
the turn onto relays, which are now made sooner and kept, and 19 of 29 turns on a relay missed their tick, against 18 of 156 direct ones. In a second trace none of 13 did.
A pass is the validator's own word, so it no longer moves the turn from a direct line to the same validator's relay, unless that line also owed an answer at a tick (`TestAPassMovesTheTurnToARelayOnlyIfTheLineWasLateToo`).

**What it cost.** A seat can hold two relays at each follower, and four while the leader stalls. Each holds at most 256 KiB.

## Four held paths

**The cause.** A turn was asked on one way, and nobody could know beforehand whether that one was sound. The seat tried the direct way and the next follower by turns, at two ticks a try, so the search cost up to 16 ticks.
Each miss began it afresh. So 19 breaks of the sound path outlasted a window of 300, against a budget of 90. On real processes, with a window of 35 and a budget of 10, two breaks had a lie confirmed, in both runs.

**The fix** leaves that search as it was, and makes it harmless. Once ticks are at stake in a game, the seat keeps a spare relay through every follower.
When a turn's line stalls for a quarter of a round, or ends, or its backing never comes, the leader repeats the open questions on all other ways, and the first answer counts. [The protocol](../../docs/protocol.md#the-seats-port) has the rules.
No way is blamed or ranked, so there is no order for an attacker to spoil by cutting off a leader, and none that a new leader must learn again.

| he holds four paths, and | before | now | test |
|---|---|---|---|
| breaks the fifth four times, if it leads to the leader | 14 | 4 to 8 | `TestABreakOfTheLastSoundPathCostsOnlyTheRoundsThatItTouches` |
| the same, if it leads to a follower | all | 4 to 8 | the same |
| the leader changes at every fifth tick | 29 of 30 | 1 or 2 of 30 | `TestANewLeaderDoesNotPayForTheHeldPathsAgain` |
| acts at random, in 40 ticks | up to 8 | 0 to 2 | `TestWhoeverHoldsFourPathsAndActsAtRandomTakesFewTicks` |
| breaks the fifth five times, on real processes, with a window of 35 | the lie is confirmed | the truth is, in 11 runs of 11 | `TestWhoeverHoldsFourPathsAndBreaksTheFifthCannotHaveALieConfirmed` |

Helpers' tunnels are not timed, so no round waits for them. A break of one block's time may touch two rounds. The first trouble in a game still costs a tick or two, since no spare is open until then.

**When the spares open.** At first any failed link opened them. But all seats lose their links together when a machine stalls, and their calls [can keep it stalled](bug-154-a-storm-of-calls-that-fed-itself.md).
So the seat now waits for evidence. Every head of a leader gives its last tick that left out the seat's turn. Whoever hides those heads cannot hide that a follower has a block of which no leader has told.
A spare is dialled through each follower at most once for each block or term, so calls for spares stop when the blocks do. In `stuffing`, with the replicas stopped three times for 400 ms, 30 of the first 71 blocks were ticks.
With spares allowed to all 199 liars it was 23 of 70, and 45 of 101, so they cost ticks but did not keep a storm going. That is one run each.

**What it cost.**

- A head is eight bytes longer, and a backing and a list of questions one each, under version 7 of the knock. A seat whose ticks are at stake holds four tunnels in place of one, until that game is over. The liars of the drills keep one (`NoSpares`), since they share a machine with the replicas.
  A follower that hangs meanwhile has a tunnel to fail, and that counts against it for ten minutes, so a leader may hand over sooner.
- A line that is only slow also counts as stalled, so the copies take processor time when it is scarce. Under the race detector on two shared cores, `TestASeatFindsAWayToTheLeaderThatCarriesItsMovesInTime` took 24, 28, 33, 56 and 61 s,
  and 25, 36, 35, 50 and 56 s beside it without the fix. **The run of 56 s failed,** in two of its nine cases, and its log was not kept. None failed there without the fix. With several cases on one core, both run out of time.
  On four cores the fix took 9 s against 13, before the spares waited for evidence.
- A sound line that stalls for 375 ms shares the validator's link with its helpers. When it recovers they may still owe 3.4 MB, and as much more as they were the first to bring. That could cost a tick to a nearly full lane which would just have made it.
- A liar can have the leader read each question's answer up to eleven times, where it read one. Those bytes do not hold the clock back, but they [excuse a delayed tunnel](bug-158-junk-excuses-a-delayed-tunnel.md). They can fill the link, and are then a jam like any flood that he might have sent unasked.
  The simulations give each liar one line, so they do not show this.

**What was tried first.** Two attempts kept every way open, and had the leader ask on the one that had lost a tick longest ago. In the first, cutting leaders off confirmed a lie, and one lost answer stopped all later epochs.
In the second, whoever delayed the idle relays' answers to pings kept the turn on a held way for 20 ticks of 20. With that mended, each break still cost five ticks, so 60 outlasted the window, and it was worse than no fix if the fifth path led to the leader.
A leader that asks on one way at a time cannot tell the broken path from the held ones.

**What was weighed.** The seat could send repeated answers only while the turn's own line has none to send. But whoever holds that line can keep its writes waiting, and would so turn off all help.
Moving the turn to the first helper that answers would let a held way take it from a sound line that was late once. A turn for every way would give each liar five, and five copies of a lane do not fit a validator's link.
Paying for help out of a seat's saved credit would bound a liar's bytes, but one break of the sound path could then empty its account.

**Wrong guesses.** The random test found them all. A helper's credit was at first spent for good, so a held way that was quicker for three trips left the sound one with none. A late backing began the turn afresh, and dropped what helpers had on their way.
The case of resets at first struck no answer, since it waited for larger ones than the test sends.

The fix was once held back because it seemed much slower under the race detector. Those were single runs on overloaded cores, and runs side by side did not bear them out.

**The attack on the fix.** Its second author read it, and ran the tests above. Under the outside check's theme `swallowed` the truth lost 6 ticks, where it had lost 50, in one run each. Nobody else has attacked it yet, and the rule for opening spares has been attacked only by its author.
