# The gates of the new hearing

[Every replica hears the seats](hearing.md) could replace the relays only once the old fault tests passed with it. All runs were on one busy machine, and each was played once.

## Scripts that passed unchanged

Every line of `tools/peerfaults` in `.ci/attacks.txt` but `far-seat`, which [passed before](links.md), and also `restarted-followers` in both forms and `excused-leader`. The four `TestWhoever…` lines.
Of `tools/repro`: `stopped-ticks`, `flooded-link`, `full-firewall`, `jam-under-systemd`, `unwatched-links` and `lost-flow`. `deaf-leader` and `stale-followers` also paid, and their lies gained no tick.
`thin-link` failed, for [bug 701](bugs/bug-701-the-links-fill-a-thin-link.md).

## New scripts

| script | result |
|---|---|
| `flood-follows-leader.sh` | 38 ticks in 77 s of flood, with no election. A first run, on one core that the flood shared, showed no claim until the flood had ended. That was not traced. It passed wrongly, so now only ticks during the flood count. |
| `hung-source` | A wiped validator that reached only a follower with a hung disk claimed after 11 blocks, of 20. |
| `far-seat lone 800` | Every true move was in by its second tick. |
| `far-seat hung 800`, `gate 800` | So it was here, but on two cores only 350 and 347 lies had entered when five quiet ticks ended the measure. In `gate` some blocks were 5 s apart, which was not traced. |
| `far-seat hung`, `gate` and `lone`, at `ce3c16ed` on 8 cores of their own | With 3,184 lies, all 12,864 true moves were in by their second tick in each. |

`flood` failed at `9d7437e7`, on cores that other programs took from its leader for 319 s. Blocks came 15 s apart, the wait was 342 blocks, and the checker found four blocks in a row with no tick. We did not trace that further.
At `62beefe4`, on cores of its own, it passed with a wait of 306 blocks and a best lie of 108.

## Attacks that lost their teeth

`jam` passed. `worst`, `storm` and `siege` kept every promise and every upper limit, in 532, 526 and 420 blocks. But each missed a lower limit, which is there to show that the attack was made.

| drill | what it missed | why | change |
|---|---|---|---|
| `siege` | 398 false claims, of 3,184 | A seat now makes one claim in a round, and entry is open for two after the last call. | Liars with 16 claims each begin 21 ticks early, and keep one claim for the last block. The file is unchanged. |
| `storm` | The best lie reached 3 ticks, of 200 | The last lie entered one tick too late to stop the true claim, so both budgets fell on the payout. | With a window of 300 it is sent a tick sooner. The file is unchanged in this. |
| `worst`, `storm` | 2 and 0 full blocks, of 30 | See below. | The limit is restated. |

**Why the last lie misses the next block is not known.** It was in by its second tick, which is all that any move is promised. A small form had it in time in four epochs of four.
We guessed that the flood, which uses the liar's own seat, took its turn, and now have it leave those turns alone. In the next runs the lie was late in `worst`, which has no flood. So that guess was wrong, or not the whole cause.
`storm` and `siege` passed in those runs, with all their lies. `worst` passed with a best lie of 3, since it set no lower limit on that. The spare tick came after them, and costs the attack one block of the wait. Small windows have none, since the attacker's own tests require the very last block there.

**Full blocks.** With relays, 33 lanes were full, and so no ticks. The liars now made all their moves too: 31,817 in `worst`, and 31,809 in `storm`. But a block that may be a tick now stops one move short of full.
About a dozen blocks of each run did that, and only 15 and 12 were no ticks. So the count no longer measures the load. To stop ticks, liars must now keep the clock in debt, which is the tactic `dawdle`.
We did not try to build liars who both dawdle and fill 30 lanes, and cannot say that there are none.

## Tests that changed, for a second reader

| test | change |
|---|---|
| `worst`, `storm` | `full_blocks = 30` became `game_moves = 31_800`, which requires the whole load that filled those blocks. |
| `dawdle` | It gains `excess_blocks = 40` as a lower limit, so some drill still requires liars to delay the wait by more than 30 full blocks did. |
| `starved` | It starves the leader and two followers, and not the leader alone, whose report no tick needs now. Its seed, load and limits are unchanged. The checker already excuses a ledger with three unsound replicas. |
| `worst` | It gains the lower limit of `storm` on the best lie, 200 ticks, so a last lie that is late now fails it. It has not been played since. |
