# Drills whose clock waits for ticks

**Most of this has been [undone](changed-tests.md#the-changes-that-followed-crowded-cores).** The clock is now the flag `--by-ticks`, and `unstarved_wait_p50_s` is gone.

`agree-small` and `ambush-small` are part of the check for every change. They set their load, seats, lies and faults in seconds, and demand a number of ticks and epochs.
A busy leader makes fewer blocks, and fewer of those are ticks. So both failed with no promise broken.

| run | what fell short |
|---|---|
| `ambush-small` in `.ci/run`, on shared cores | the 4 s of the wipe held 12 blocks, and the honest silence was 6 against a limit of 10 |
| `ambush-small` under a load average of 100 to 500 | the load was over after six attacked epochs. 27 bonds were burnt and not 51, and the silence was 3 |
| `agree-small` under the same, twice | 17 and 15 agreed epochs and not 20; no record; median waits of 3.8 and 6.6 s against 3 |

## Options

| option | why not, or what it cost |
|---|---|
| lower limits, or a longer wipe | any figure fails on a machine that is busier still |
| a fault that lasts for so many ticks | it mends the silence, and none of the other four |
| **one clock for the load, the seats, the liars and the faults, which runs for a block's time for each tick** | chosen, as `by_ticks`. No time, rate, seed or limit in either file changed |

The clock never runs faster than real time, so an idle machine plays what it played before. It runs freely while a replica has a fault, since that may stop the ticks, and requests should go on arriving during an election.
A slow ledger gets fewer requests a second, which would flatter a measurement. So it is on only in these two, in `amend`, which is part of the same check, and in the demo.

**The late rival** has three ticks in which to enter, and nothing can hold the ledger for a liar that has no core. A group that made no claim at all now attacks the epoch that is open when its own is decided.
The load of `ambush-small` leaves room for one such try.

**The one limit in seconds** is `dormant_wait_p50_s`. Counting it in blocks would have let slow blocks pass. `agree-small` now judges `unstarved_wait_p50_s`, which is weaker on a busy machine, while `weekday` keeps the true wait. The new figure leaves out what other programs took from the leader, by the measure that already excuses the promise's deadline. On an idle machine that is nothing. No fault excuses it.

## After

One run each, under a load average of 400, in which the leader waited for a core for 63 s of 104:

| drill | figures, and their limits |
|---|---|
| `ambush-small` | a silence of 20 (10), 9 outrun epochs (1), 84 claims on false parents (10); the best lie reached 33 ticks (at most 60) |
| `agree-small` | 64 agreed epochs (20), one record (1), a median wait of 1.0 s (at most 3) |

The ambush is harder than it was. The wipe now takes all of its 20 ticks, and the best lie had reached only 12 and 14.
