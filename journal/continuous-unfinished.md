# Continuous settlement: the rules are built, the daemons are not

Steps A, C and B are built, in the rules only. The numbered rules are "Continuous settlement" in docs/protocol.md, from which the checker's own model is still to be written.
Reasons: journal/continuous-settlement.md. `internal/lab/sim/continuous.go` (`step`, `honestMoves`, `agree`) is a 100-line example of a leader and an honest seat.

`chain.ReferenceContinuous()` has the constants. They are a ladder: `close_blocks` + `dormant_ticks` + `carry_steps` (A, `c.Continuous()`), then `record_epochs` (C), then `pipeline_ticks` (B, `c.Pipelined()`). Each rung is valid alone, so daemons can come rung by rung.

## The interface
| | |
|---|---|
| `Draft.Lead(chain.Roll)` first, `Draft.Lead(chain.Agreement)` last | `Try`, `Screen` and envelopes refuse both. They are entries with a zero sender; `Kind.Game()` is true for them, and so is `Kind.Leaders()`. After an agreement `Try` says Busy. |
| `Draft.Awake()`, `Ledger.Endorsement(span)` (`.Sign`, `.Verify`) | whose signatures are needed now, and the statement. One bad signature refuses the whole agreement, so verify on receipt, and drop those of replaced keys. Refusals: Early (a seat is missing, or wary), UnknownNode (no such claim), BadSignature. |
| `Seat.Silent`, `.Dormant(c)`, `.Leaving(c)`, `.Lost`, `Ledger.WaryTicks()`, `Period()` | status, alerts, the pool |
| `PaidEpoch`, `ConfirmedEpoch`, `TargetEpoch`, `RecordedEpoch`, `OldestKept`, `KeptStates`, `UnrecordedInboxes`, `Progress`; `Draft.Record(target)` | records |
| `Ledger.Disputes()` | every game, parents first. `Game()`, `GameInputs()`, `Claimant`, `CanClaim` mean the oldest. |
| `chain.GameID`, `chain.EpochOf` | **`Claim.Epoch`, `Node.Epoch`, `Game.Epoch()` and `worklist.Game.Epoch` are game ids.** The id equals the epoch when the parent was its epoch's first claim, so code that forgets `EpochOf` works until a liar claims first. Drill that. `PayPage.Epoch` and `Agreement.Epoch` are plain epochs. |
| `worklist.Index.Follow([]Executed)` | walks a backing, and gives the roots for `Under` and `CanClaim`. `Game.Movers` makes `CanClaim` right for a moving bond. `Seat.Leaving`: ask for no moves. Only the oldest unpaid epoch's pages are listed. |
| `Outcome.Confirmations()`, `.LaterGames`, `.Progress` | `Outcome.Confirmed` and `.Game` are only the oldest. `Close.Start` is zero if the epoch before is pending. A mirror gets serials by counting an epoch's claim entries. |
| `Epoch.Stamp()` | pass it (a message's `Seed`), not the epoch, to `chain.RecordAt`. They differ only from epoch 2^24. |
| `Bounds().RequestBound` (700), `.BudgetTicks` (600), `.PendingEpochs` (19) | zero unless pipelined |

Numbers taken: move kinds 13, 14 (Amend gets 15); outcome sections 3, 4; snapshot sections 3, 4.

## What each daemon must now do
**Replica, hearing.** Done: see [continuous-hearing](continuous-hearing.md).
**Replica, the rest.** (journal/continuous-records.md says what has been done of this.) `Stage()` is nearly always Recording with C: every reader of it and of `Standing.Closed` needs a look (`Closed` is the oldest unrecorded). Upload only `KeptStates`; record `TargetEpoch`. Keep inboxes from `OldestKept` (`firstKept`, retention, backup). `Ledger.Epoch(n)` fails for pruned epochs: answer from the archive. Heads must carry the pending inboxes, and annals the rest. Parts must really pack a withdrawal into 16 bytes (`chain.PackedSize` only counts it so). The pool re-sorts free moves at an epoch's opening (pool/users.go): use `Period()`; it also quarters calls in a due block, which is now nearly every block. Index, feed, forecast and explorer read one confirmation and one game. `api.Constants`, the SDK, `params` (hidden `kong:"-"` fields) and `init --preset` lack the five constants.
**Validator.** Hold a list of epochs, each executed from its own previous end; keep each end state until it is paid, and the newest paid and the target until recorded. Sign only what it executed, and nothing while its guest has made money. Claim with the id in the question. `yield` must not pause a closed epoch. After a wipe replay confirmed epochs without histories. Recovery (235 s of 240) is an estimate made for 2^21 messages; 2^22 withdrawals now fit.
**Watcher, provider.** Save state only at records. `Exposure` is done; `lastSafeBlock` and `doubt` are not (rule 13). Use stamps in provider/executor.go and lab/attack.
**Checker.** `checkPlayers` forgets seats at each close: keep them for each game. Its own model; waits from the saving block; budgets over sliding spans; a roll that lists a connected seat is a failure.

## Left by refunds
- ledger.Epoch.Contract is taken from l.program when an epoch opens. Still per chain: provider.isPlain, Replica.customGuest, the checker's model.refunds.
- A custom guest's feed spans 64 epochs an answer, and keeps a file for each.
- chain/refund.go does not compile if MaxEpochMessages passes 2^21.
