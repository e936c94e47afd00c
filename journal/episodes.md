# Episodes: what the outside check's model could not follow

**The problem.** The outside check missed bugs 2000, 2001, 2020, 2035 and 2051, since it played none of their events. Its judge works out one history, under one guest, with a whole escrow. Each of those events breaks one of the three.

| option | verdict |
|---|---|
| Teach the one judge several histories, guests and a shortfall | Nearly every rule would need an exception, on chains where it has none today. Not built. |
| **A short chain for each event, with its own users and rules** | Chosen. No existing chain's workload, timing or seed changes. It costs about 11 minutes of one of the six places on 16 cores. No liar lies in them. |

## That they can fail

Each was played at `3fddd8af`, which has those bugs. `AT_COMMIT=3fddd8af tools/outside/run 1 --episode NAME` does so again. All of these rules hold on today's code.

| episode | rule | broken at `3fddd8af` | bug |
|---|---|---|---|
| `undone` | a lost block's cursor is refused, with where to go back to | 1,235 of 1,353 | 2020 |
| | a reader has each event once; the exchange's credits are exact | 56 of 56; 8 of 8 | 2020 |
| `new_guest` | an application's results, and its state, rest on its own calls | 145 of 305; 411 of 436 | 2000 |
| | a verdict is true | 31 of 353 | 2035 |
| | no older guest's verdict, or result, is given | 49 of 51; 83 of 86 | 2035 |
| | no order pays a fee that rose after its signer looked | 33 of 248 | 2011 |
| `shortfall` | no provider buys; every watcher has the alarm | 429 of 866; 626 of 1,274 | 2001 |
| | the validator reports the sum, and endorses nothing | 139 of 274; 11 of 14 | 2001 |
| | no notice runs; each block holds it | 420 of 587; 121 of 127 | 2010 |
| `beacons` | with no beacon, agreed withdrawals are paid in a few blocks | 2 of 2: after 211 to 281 blocks, against 2 or 3 today | 2051 |
| | a stopped clock is told | 132 of 132 | 2055 |

Their other rules, such as that a kept order stays in its block, hold at `3fddd8af` too. Planted errors show that most of those can fail. None is planted for "one beacon is enough for ticks", or for the terms that follow a shortfall.
The first run of `undone` on today's code found [bug 2380](bugs/bug-2380-a-lost-cursor-was-called-malformed.md).

## Wrong guesses

- We meant to read the built-in guest's scratch, to show that its callers had written it. Watchers refuse that, so the users work out the word from the walk. The old release's failures show that they aim right.
- We expected an application's state at the block that ends its last epoch. A watcher clears it at some time before the next block, and we saw both answers. That one height is not judged.
- `beacons` first timed withdrawals 25 blocks after its twelve other seats had started. Beside other chains they needed 75 to catch up. It now stops no beacon until they all sign.

## The other chains

- **Holds.** The users who follow the stream note each hold, which must have a documented cause. The latest end of a notice moves by the holds. Under an application, the judge adds up the unrecorded steps to see whether a large call may have lacked room. It first let any pause pass there, which would have excused [bug 2440](bugs/bug-2440-a-sold-out-hour-kept-terms-out.md). Only a unit test has met a hold there.
- **`fee_raised`** is allowed only for a sale or an order that a rise overtook. The TypeScript user would have tried such an order for ever, and now goes on. The lab's checker [did not know it either](bugs/bug-2381-the-checker-did-not-know-fee-raised.md).
- **Edition 4.** The first epoch of new fees has no excuse under P82. The chain `repriced` plays that while seats hold out. The main judge cannot read `3fddd8af`, whose feeds have no `resume`, so that rule was shown to break at `24dc9ac1`.

## Trials that did not pass

These shared three cores with builds and with each other. No rule of money or of true answers broke.

| chain | broke |
|---|---|
| `repriced` | P42, once. |
| `application`, with `defended` and `lapsed` | P42 twice, and P76's likely block: for minutes only half to three quarters of its blocks were ticks. In `lapsed` the twelve liars were heard but signed nothing in time, which was not traced. |
| `amended`, with `holdout` and `silent` between two amendments | P3's "each game ends", P4, P42, P43, P59, P76 and P83, at as little as one block a second. In its last theme the liars never lied, which was not traced. |
