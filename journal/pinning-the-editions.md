# Pinning the editions

**The problem.** Stored blocks must replay to the same hashes under all five editions and four modes. A review forced all 24 tests of the edition to behave as edition 4,
and every golden chain still replayed. The replay never reached 11 of them, and no stored chain had a hold or was of `fb3032d8`. Unit tests did fail, but those change with the code.

## Options

| | verdict |
|---|---|
| A chain of real processes for each edition and mode | Twenty zips of 4 MB and five minutes each. They would still miss most differences, which need 32 unpaid epochs in a shortfall, a stolen playing key, or a seat that lapses while it unbonds. |
| Build the old ledger in each test run, and compare the two | It needs git's history and an old toolchain, and so could not be a quick test. The two also share one module path. |
| Keep a frozen copy of the ledger's package | 4,300 lines that nobody may edit, and they import `chain`, which changes. |
| **Record the old ledger's answers to random moves** | Chosen. One zip of 4.1 MB holds 200 chains with 31220 blocks, and 4,000 pairs of constants. It replays in a few seconds. |

A transcript keeps every move that was offered, and not only those that were taken. A stored block cannot show that an edition refuses a tag, since it has none.
For each block it keeps the reasons, and four bytes each of the digests of the block and the snapshot. It also keeps a few answers that no block shows, such as the form of the trace that a game's judge is told.
Histories are blank and the judge takes any witness, so the machine is pinned only by the chains of real processes.

Three such chains were frozen too, for the files: an hourly one, one with a custom guest, and one with a restore and a hold. Both continuous ones have also lost blocks to old disks.
The zips of `24dc9ac1` and `e527ebdc` went, since those commits were never released.

## The experiment

`go run -C tools ./force` compiles the golden tests once, with a switch on each condition, and runs them twice for each. It takes about seven minutes of processor time.
It goes by syntax, so a new condition is found with no list to keep. It finds more than the review counted, since it takes the checks of constants too.

| the transcript had | forcings that went unnoticed, of about 190 |
|---|---|
| random moves whose odds change every 30 blocks, and one scripted shortfall | 15, of which 5 are excused below |
| five more scripts: a leap of editions, a stuck repair, lies that build on lies, large calls, a lapse | 5, and the 5 excused |
| three of those scripts mended, and two more | 0, and the 5 excused |

- Two of the second row's five had been caught in the first, by luck, and were lost when the seeds shifted. Each now has a script.
- I expected lies that build on lies to repeat the move of a bond. With a quota of 4 a playing key has no place left for that, so the script first raises the quota.
- Loading a snapshot forgets state that no snapshot holds, and so can hide a difference. The replay does it every 32 blocks, and no longer every 8. That change was not measured by itself.
- Trying the chains in alphabetical order was too slow, since many forcings show only in edition 4. A run now tries the oldest and the newest edition first.

**The excused five** are in [a list](../tools/force/excused.txt), with their reasons. Three cannot change a block or a verdict. The other two are a real gap: `stampAfter` differs only after 2^24 epochs,
which no stored chain has. `TestARecordIsNotPaidAgainWhenItsBitsOfEpochWrap` covers it, by setting the stamp.

## Upgrades

The tests of upgrades used to edit this tree with regular expressions, and roll a chain to that and back. That showed nothing of the program which users run, and each edit broke when its line was reworded.
Now `fb3032d8` is built from history. In one test it plays the drill itself, so its own clients and checker meet today's nodes. The longest gap between blocks was 2.3 s, of 4 s allowed.
What was lost is the test that today's nodes skip unknown sections on every wire at once. An edited copy remains only where a test needs an edition that does not exist yet.

## The table

| condition | true | false |
|---|---|---|
| `chain/constants.go: Streamed: c.Has(StreamedFrames)` | caught | caught |
| `chain/constants.go: BoundsOn: c.Pipelined()` | caught | caught |
| `chain/continuous.go: Continuous: c.CloseBlocks > 0` | caught | caught |
| `chain/continuous.go: MostUnrecorded: c.Has(RoomForTwoWindows)` | caught | caught |
| `chain/continuous.go: MostUnrecorded: c.RecordEpochs == 0` | caught | caught |
| `chain/continuous.go: MostUnrecorded: c.Pipelined()` | caught | caught |
| `chain/continuous.go: MostUnrecorded: c.Continuous()` | excused | caught |
| `chain/continuous.go: checkContinuous: c.Continuous()` | caught | caught |
| `chain/continuous.go: checkContinuous: c.Continuous()` | caught | caught |
| `chain/continuous.go: checkContinuous: c.CloseBlocks > c.EpochBlocks` | caught | caught |
| `chain/continuous.go: checkContinuous: c.RecordEpochs > maxRecordEpochs` | caught | excused |
| `chain/continuous.go: checkContinuous: c.PipelineTicks > c.Window` | caught | caught |
| `chain/continuous.go: checkContinuous: c.Pipelined()` | caught | caught |
| `chain/continuous.go: checkContinuous: c.PipelineTicks < 2*c.TicksPerMove` | caught | caught |
| `chain/continuous.go: checkContinuous: c.RecordEpochs < least` | caught | caught |
| `chain/edition.go: Has: c.Rules >= firstEdition[f]` | caught | caught |
| `chain/move.go: MayResign: c.Continuous()` | caught | caught |
| `chain/move.go: MayResign: c.Has(Resignation)` | caught | caught |
| `chain/pipeline.go: Pipelined: c.PipelineTicks > 0` | caught | caught |
| `chain/pipeline.go: pipelineBounds: c.Pipelined()` | caught | caught |
| `chain/pipeline.go: SpacedCloses: c.Pipelined()` | caught | caught |
| `chain/pipeline.go: untilClose: c.Pipelined()` | excused | caught |
| `chain/quota.go: KeyQuota: c.Pipelined()` | caught | caught |
| `chain/terms.go: Clears: t.Constants.Has(ClearedMemory)` | caught | caught |
| `chain/terms.go: UpgradedByHold: t.Constants.Has(CallData)` | caught | caught |
| `chain/terms.go: Overlaps: c.Has(OverlappingFees)` | caught | caught |
| `chain/terms.go: Overlaps: c.Pipelined()` | caught | caught |
| `chain/terms.go: checkRules: c.Rules > KnownRules` | caught | caught |
| `chain/terms.go: MayFollow: t.Constants.Continuous()` | caught | caught |
| `chain/terms.go: MayFollow: c.Rules < old.Rules` | caught | caught |
| `chain/terms.go: MayFollow: old.Continuous()` | caught | caught |
| `chain/terms.go: MayFollow: c.Continuous()` | caught | caught |
| `chain/terms.go: MayFollow: old.RecordEpochs > 0` | caught | caught |
| `chain/terms.go: MayFollow: c.RecordEpochs == 0` | caught | caught |
| `chain/terms.go: MayFollow: old.Pipelined()` | caught | caught |
| `chain/terms.go: MayFollow: c.Pipelined()` | caught | caught |
| `chain/terms.go: checkGuest: t.Constants.Has(ClearedMemory)` | caught | caught |
| `chain/terms.go: checkGuest: p.Contract > abi.RefundContract` | caught | caught |
| `ledger/agreement.go: checkLeaders: v.Constants().Continuous()` | caught | caught |
| `ledger/agreement.go: checkAgreement: v.Played().Continuous()` | caught | caught |
| `ledger/amend.go: GuestWasApprovedForData: first.Constants.Has(chain.CallData)` | caught | caught |
| `ledger/amend.go: GuestPredatesData: e.terms.Constants.Has(chain.CallData)` | caught | caught |
| `ledger/amend.go: GuestPredatesData: e.terms.Constants.Has(chain.ClearedMemory)` | caught | caught |
| `ledger/amend.go: GuestPredatesData: first.Constants.Has(chain.CallData)` | caught | caught |
| `ledger/amend.go: RepairAwaitsPayouts: l.constants.Pipelined()` | caught | caught |
| `ledger/amend.go: RepairAwaitsPayouts: l.sinceClose >= l.constants.PipelineTicks` | caught | caught |
| `ledger/annal.go: conclude: d.l.constants.RecordEpochs > 0` | caught | caught |
| `ledger/annal.go: retire: l.TermsOf(e.Number).Constants.RecordEpochs == 0` | caught | caught |
| `ledger/bonds.go: mayMove: c.Has(chain.RepeatedBondMoves)` | caught | caught |
| `ledger/bonds.go: burnBond: l.Played().Pipelined()` | caught | caught |
| `ledger/dispute.go: inPlay: v.Played().Pipelined()` | caught | caught |
| `ledger/dispute.go: checkClaim: v.Played().Pipelined()` | caught | caught |
| `ledger/dispute.go: checkClaim: d.l.Played().Pipelined()` | caught | caught |
| `ledger/epoch.go: mayClose: c.Pipelined()` | caught | caught |
| `ledger/epoch.go: mayClose: l.sinceClose >= c.PipelineTicks` | caught | caught |
| `ledger/epoch.go: mayClose: c.Has(chain.RepairPassesLimits)` | caught | caught |
| `ledger/epoch.go: mostUnpaid: l.constants.Has(chain.PlaceForRepair)` | caught | caught |
| `ledger/epoch.go: close: l.constants.Continuous()` | caught | caught |
| `ledger/hold.go: upgradable: t.Constants.Has(chain.ClearedMemory)` | caught | caught |
| `ledger/inbox.go: checkMessage: open.refunds()` | caught | caught |
| `ledger/inbox.go: admit: l.constants.Continuous()` | caught | caught |
| `ledger/inbox.go: admit: l.constants.Has(chain.DepositSums)` | caught | caught |
| `ledger/inbox.go: roomFor: c.Continuous()` | caught | caught |
| `ledger/inbox.go: roomFor: c.RecordEpochs > 0` | caught | caught |
| `ledger/owed.go: SumsAllDeposits: t.Program.Contract == abi.RefundContract` | caught | caught |
| `ledger/owed.go: SumsAllDeposits: t.Constants.Continuous()` | caught | caught |
| `ledger/owed.go: SumsAllDeposits: t.Constants.Has(chain.DepositSums)` | caught | caught |
| `ledger/pace.go: keepPace: c.Continuous()` | caught | caught |
| `ledger/quota.go: HasPlace: c.Has(chain.KeyShares)` | caught | caught |
| `ledger/quota.go: sharesBegin: l.constants.Has(chain.KeyShares)` | caught | caught |
| `ledger/quota.go: sharesBegin: l.Played().Has(chain.KeyShares)` | caught | caught |
| `ledger/record.go: drains: l.constants.RecordEpochs == 0` | caught | caught |
| `ledger/record.go: endRecord: c.RecordEpochs > 0` | caught | caught |
| `ledger/record.go: endRecord: c.Has(chain.KeepOneWindow)` | caught | caught |
| `ledger/record.go: endRecord: paid-d.recorded >= c.RecordEpochs` | caught | caught |
| `ledger/record.go: downloadsAreOver: l.constants.Has(chain.RecordsWithoutTicks)` | caught | caught |
| `ledger/record.go: KeptStates: l.constants.RecordEpochs == 0` | caught | caught |
| `ledger/record.go: prune: l.constants.RecordEpochs > 0` | caught | caught |
| `ledger/refund.go: refunds: e.Contract >= abi.RefundContract` | caught | caught |
| `ledger/refund.go: isTopUp: open.refunds()` | caught | caught |
| `ledger/refund.go: isTopUp: v.Constants().Continuous()` | caught | caught |
| `ledger/seats.go: putSeat: d.l.constants.Continuous()` | caught | caught |
| `ledger/seats.go: vacate: d.l.constants.Has(chain.SeparateUnbonding)` | caught | caught |
| `ledger/seats.go: checkUnstake: v.Constants().MayResign()` | caught | caught |
| `ledger/seats.go: unstake: d.l.constants.Has(chain.RemainderUnbonds)` | caught | caught |
| `ledger/seats.go: unstake: d.l.constants.MayResign()` | caught | caught |
| `ledger/seats.go: rekey: d.l.constants.Has(chain.KeyShares)` | caught | caught |
| `ledger/snapshot.go: Snapshot: l.constants.Continuous()` | caught | caught |
| `ledger/snapshot.go: Snapshot: l.constants.Continuous()` | caught | caught |
| `ledger/stamp.go: notePage: d.l.constants.Continuous()` | caught | caught |
| `ledger/stamp.go: stampAfter: l.constants.Continuous()` | excused | excused |
| `ledger/standing.go: Progress: l.constants.RecordEpochs == 0` | caught | caught |
| `ledger/tree.go: regrow: l.enactedFor(chain.EpochOf(id)).terms.Constants.Streamed()` | caught | caught |
| `ledger/tree.go: inputsOf: e.terms.Constants.Streamed()` | caught | caught |
| `ledger/users.go: termsOf: v.Constants().Has(chain.MoveExtras)` | caught | caught |
| `worklist/worklist.go: Of: l.Constants().Continuous()` | caught | caught |
| `worklist/worklist.go: Of: l.Played().Continuous()` | caught | caught |
