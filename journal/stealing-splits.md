# Trying to steal through wide splits

Someone who wrote none of the code set out to beat one honest validator through [wide splits](wide-splits.md), with 199
seats and within the budgets. At the reference constants nothing worked. With other constants that a chain was allowed to
have, a lie won.

## The theft: a lane that is larger than a validator's offers

A block is a tick unless its lane is full, and the argument for that assumes that a validator *can* fill the lane. But it may
offer only 4,096 moves to a block, while `lane_moves` and the number of claims had no such limit. With more than 4,096 moves due
and room for them all, each block is a tick that leaves honest moves out.

On real processes, with no censor and no fault: `split_levels = 1`, `claim_quota = 80`, `lane_moves = 12000`,
`lane_bytes = 2097152`, `absence_budget = 5`, no censorship budget, and 15,920 lies at `spread` places.

| `ticks_per_move` | `window` | `stall_ticks` | best lie | |
|---|---|---|---|---|
| 2 | 72 | 71 | 46 | the truth won |
| 1 | 40 | 38 | 40 | **a false claim was confirmed** |

Letting offers grow with the lane would make each seat cost the leader more, for a chain that nobody has asked for. So
`Constants.Validate` now refuses more than 4,096 of both. It also refuses more than 16,384 claims. By arithmetic, from about
19,000 the largest game no longer fits the 64 MiB answer from which a restarted validator learns it, so it could never
come back. That second theft was not played. Tests: `TestConstantsThatOneValidatorCouldNotDefendAreRefused` and
`TestTheLargestGameOfAnyChainFitsInAnAnswer`.

## What held

`TestNoTheftAtAnyTraceLengthOrWidth` plays all 161 pairs of `trace_bits` and `split_levels` through the real pulling, lane,
draft and encoding, with a second ledger that restarts from snapshots, and an honest side that reads only a mirror and answers as late
as it may. Its judge takes *any* leaf under a false base. At each width the best lie comes within three ticks of
`stall_ticks`, and no closer: it gains nothing from the proof's two ticks, or from the block of its own claim.

| attempt | why it fails |
|---|---|
| Run two timers of one path at once, through a node that two lies share | A node exists only once every question above it has two answers, so all timers above it have stopped. |
| Make a true node due where the honest side does not look, under two false parents | Those parents rival a true node, so an honest move is due above it all that time. |
| Publish narrower spans, or set bits that packing two effects drops | The ledger takes one width, and every join must succeed. |
| Claim the true span with another end | The last leaf is a seal, which is hashed and never packed. |
| Settle a true leaf's question by proving a rival | Rivals share their base, and under a true base the judge takes one leaf. |
| Crash the judge with a forged frame that rewrites the code, so that the step needs a chunk that was not shown (by reading) | The step halts. |
| Publish many spans early, and have one move set off a huge outcome | A move follows one path, with at most two bisections a level. A reference block has at most 2.4 MB of them. |
| Crowd the dispute out of a validator's 4,096 offers with pages, or overtake its offers with copies (by reading) | Each such offer stands for a move in the lane, so the lane fills first. |
| Make the leader's lane, a draft, a snapshot and a mirror disagree | They were compared throughout the test. |

## A wrong guess: widths that are costly to answer

A split replays every stretch of 4,096 leaves below it, and seeks afresh for each. At the reference that is one stretch. With
`split_levels = 6` it is 8, and with `trace_bits = 29` it is 32, which looked like many ticks of work. It is not. The lane needs 768 moves
a second. `kestrel bench defend --worst` on 8 cores, one run each, with the width changed by hand:

| | seeking for each stretch | going on from the last one |
|---|---|---|
| 32 bits, 7 levels: moves a second | 3,232 | |
| 32 bits, 6 levels: moves a second; MiB | 1,090; 1,998 | 1,465; 2,129 |
| 29 bits, 7 levels: seconds from a restart until 2,795 moves are ready; MiB | 5.3; 1,071 | 4.2; 1,655 |

Going on without a seek keeps more tiles open. It was committed and taken out, since memory is nearer its limit than time is.

## Review of the changed fault tests

Wide splits and the seats' port changed many tests. Each was compared with what it replaced.

**Weaker than before, and now mended.** The censor, `attrition.toml` and `smoke.toml` had not been edited. A shorter game, or a new port, had weakened them.

- A `targeted` censor took at most 3 ticks in a row. That spent 90 ticks over 34 moves, but only about 15 over 6. It now shares
  its budget among the splits of one path.
- `attrition.toml` destroyed a follower 15 blocks after the first rival, when the game is now over. It now does so at once.
- `follower1` is no longer where `honest1` gets its blocks. `smoke.toml` cut it off to break that stream in mid-game, and now cuts off the leader
  too. `chaos.toml` already mutes and deafens the leader while a claim is due. No scenario cuts only a validator's link to a leader that
  goes on leading; `TestAValidatorTakesASeatLateAndPlaysThroughAFollower` and package `seat` cover that.
- The exhaustive search had no game with a split below a split, and no wide game in which it must find a winning lie. It has both now.
- `TestFullLoad` was as strict, but runs only with `KESTREL_LONG`, and had stopped passing. Allowing for a block of nothing but the largest
  buys had cut the largest `block_moves` from 94,000 to 7,400, and the pool refused the seventeenth copy of a page. The system was
  mended: a block holds at most 2,048 buys, and 256 copies of a page may wait.

**As strict, or stricter.**

| change | why |
|---|---|
| `flood`, `bank-run`: the censor starts at `first_rival` | Only there can a lie gain, and `flood` now requires that one gains 90. |
| `honest_moves` at least 9,200 | That is 92% of the ceiling, where 50,000 was 89%. |
| `crash`: `recovery_moves`; the new ceilings | They only add. |
| `stuffing`: `full_blocks` 10, `false_timer_max` 5 | The same 3,184 lies now fill 14 blocks, of moves 29 times as large. It is still one tick a move. |
| `demo` without `after_s` | The fault would have missed the game. |
| `random_test`'s draws | They add widths, `nested` and `prove`. A seed now gives another scenario. |
| `games_500` ignores lies that part in the last split | Waiting for them would fire after the proofs. |
| Answers wait for the triggers, and the tap holds offers | Both can only delay the honest side. No body is requested without its offer. |
| `recovery_blocks` counts to a move's first offer | A move in the old pool waited through full blocks too. A busy receipt in a tick does not count, and only finished moves are offered. |
| `claim_sent` waits for the body | Otherwise a kill would come before the claim had left. |
| Illegal moves on a second connection | Most now get `busy` after the first bad body, so fewer reach the rules. The drill still requires that none is applied, and the ledger's tests check each reason. |
| The tests of resending, of moves in advance and of the pool's queues for seats were deleted | Their code is gone. Losing, resending and crowding out are tested in `seat`, `pull` and `seatport`. |
| `TestLosesNoBlock`; the attack tests' counts | It needs a round for every move, not for half. The counts are still exact, and at several widths. |
| The simulator fills blocks without pulling | It lost the real path of a move, which `TestNoTheftAtAnyTraceLengthOrWidth` now takes. |
| A page in `TestAMoveWhoseAnswerDiedWithTheLeaderIsNotRefused` | It is the one game move left on that port. `TestSubmitOutlastsFullBlocksAndLeaders` covers a seat's. |
| The checker lets an unstake pay its fee from the stake | That is the documented rule, and the sum must still cover the fee. |
| The checker takes bisections in any order | The set must be exact, and a node must exist before it is bisected. Replicas compare the order, through the header. |

## Mutation of the lane, the door and the pulling

| | edits that compile | survived at first | survive now, each explained |
|---|---|---|---|
| the ledger's `Lane` | 171 | 26 | 9 |
| `door` | 306 | 107 of 269 | 13 |
| `pull` | 609 | 42, after the documented figures had been made tests | 9 |

None showed a fault in the code. The gaps were the lane's count of pages' bytes, every failure of a read or a write, all that a
handshake must refuse, passing through a follower, and the second looks at offers that came early.
