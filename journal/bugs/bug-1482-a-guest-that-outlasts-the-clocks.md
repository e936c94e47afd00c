# Bug 1482: a guest could outlast the honest validator's clocks

**Seen.** Founding tried 24 likely calls. A guest that stored widely only for the argument 77 passed, and its history could not be rebuilt in time.

**Cause.** The trial guessed. No number of calls says what a program does with the next.

## A wrong plan

We meant to lower the steps that the ledger admits, since those can be amended. That bounds nothing: **the machine enforces no allowance.** A guest runs until it halts, so one call of 128 steps can use all 2^32 leaves.
On a continuous chain it can do so in each of the 512 epochs that a validator with no disk must execute. It can also fill all 256 MiB with random bytes, which take 242 s to download, and the whole budget was 240.

So the only true limits are `trace_bits`, the number of epochs since the recorded state, and the clocks.

## The price of the worst guest

`BenchmarkTheCostliestGuests` chases pointers through all of memory, and stores beside them. A register reaches two tiles, so two new tiles in three steps is the most that any guest can change.
These are processor times, from two runs on a busy machine. The last three rows ran once. A witness is cold, and takes two replays.

| leaves | after each load | ns a leaf | a witness, ms | kept, MiB | leaves between checkpoints |
|---|---|---|---|---|---|
| 2^23 | no store, to any line | 567, 815 | 11, 12 | 0 | 2,048 |
| 2^23 | no store, to any tile's edge | 783, 854 | 16, 12 | 0 | 2,048 |
| 2^23 | 1 store | 2,243, 2,307 | 33, 30 | 398 | 2,048 |
| 2^23 | 2 stores, to two tiles | 2,447, 2,181 | 30, 35 | 491 | 2,048 |
| 2^23 | 6 stores | 1,311 | 16 | 226 | 2,048 |
| 2^23 | 60 stores | 1,338 | 5 | 52 | 2,048 |
| 2^24 | 2 stores, to two tiles | 2,192 | 228, on average | 654 | **4,595,712** |

Eight threads that made 2,048 cold witnesses of the fourth row spent 43 ms on each, in both of two runs. They held 1.2 GiB, and with no limit on the collector took 3.3 GiB. A chain of jumps through 32 MiB of code cost 413 ns a leaf.

We had guessed that a store in every step would be dearest, and that 2^26 leaves would do. But new tiles cost more than stores, and at 2^24 the checkpoints already thin out.

`params.CheckAnyGuest` leaves a margin over the worst of those. It charges 5 µs a leaf, all on one core, and 64 ms an answer. At the reference's hardware, with 200 seats:

| | s |
|---|---|
| a state of 256 MiB that does not pack, and the inbox | 243 |
| one history of 2^23 leaves | 42 |
| three deep moves against each of 3,200 claims, on 8 cores | 77 |
| in all, which is 181 ticks | 362 |

Thousands of answers at once do not fit in a move's two ticks. So all of them are charged to the absence budget, which covers a validator that is computing.

## Options

| option | swaps a second, at 4,000 steps | verdict |
|---|---|---|
| admit fewer steps | | No bound, as above. |
| halt the guest at the sum of its allowances | about 1.3, and paid in seconds | The right rule for a later edition, and it could be amended in. It changes the judge, the pipeline and the translator, and 2^23 steps must still last two windows. |
| continuous, with a history short enough for 512 epochs | under 0.01 | Useless. |
| continuous, but recording every epoch | | No drill has played it. |
| **hourly, 2^23 leaves, and each epoch straight after the last** | **2.8** | Chosen as the default. |
| no bound | 290 | What `--timed-guest` gives. |

So a true bound costs a factor of 100 in steps. An epoch takes 12 minutes and 64,510 messages, and a withdrawal waits 12 to 25 minutes in place of seconds. An exodus of 3 million would take ten hours.
That serves a small application, and not a large one. It is the default because safety wins, and `init` says what it chose before anything is founded.

A guest is trusted with all of the escrow anyway. So a founder or a council may state that they have timed it, as they may state that no uplink is shared. The 24 calls are tried only then, to catch a statement that is plainly false.
`trace_bits` cannot be amended, so a chain with a full history takes a custom guest only with that statement. Each signer reads a warning. The same holds for new constants that would end a bound.

**What it does not cover.** Trials, and stored chains that have a custom guest already. The commands make the check, and the ledger does not, since it rests on hardware.
The prices are measured, and not proved. No drill has played 3,200 lies against the costliest guest.

## Tests

| test | change |
|---|---|
| `TestAGuestThatStoresWidelyOnlyForOneArgumentIsRefused` | The same guest. It now founds and amends, where it called the trial. Both presets refuse it, and the bounded constants take it. |
| `TestAGuestThatWouldOutlastAValidatorsClockFailsItsTrial` | The same guests and verdicts, through founding and amending with `--timed-guest`. |
| `guesttest.Check` | It no longer tries the 24 calls, since a bounded chain can take any guest. |
| new | `TestTheWidestStoresLeaveAShortHistorysCheckpointsDense`, `TestNoAmendmentTakesAwayAGuestsBoundUnnoticed`, `TestInitBoundsACustomGuestUnlessItIsTimed` |
