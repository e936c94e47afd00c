# A validator and a watcher with many epochs

**The problem.** Both held one closed epoch and one open one, and wrote a state for each. A [continuous chain](continuous-settlement.md) closes an epoch every 4 s, has up to 19 pending and 512 unrecorded,
and may change its constants and its guest. A wiped validator still has 240 s, and 4 GiB.

**The choice** is one path for every chain. The validator reads each head as a list of epochs, and an hourly chain is the case in which that list is short. As [before](oracle.md), each piece of work names its inputs, and lasts while the newest head names the same.

## What it costs

`go test ./internal/lab/bench -run '^$' -bench AContinuousChain -benchtime 1x` runs the real validator with 3 million accounts, against stand-in replicas in its own process and with no delay.
These are single runs, on four cores of a machine whose load was over 100. The times and the memory include the stand-in ledger's.

| | the reference load | the costliest load |
|---|---|---|
| from a close to its backing and signature, p50 and p99 | 130 ms, 588 ms | 152 ms, 471 ms |
| CPU for an epoch of two blocks | 0.30 s | 0.52 s |
| live heap while the seats agree | 306 MiB | 390 MiB |
| live heap with 19 pending epochs of 30 blocks | 1,282 MiB | 2,293 MiB |
| confirmed and unrecorded epochs at the wipe | 440 | 250 |
| from the wipe until all 19 are backed | 22 s | 26 s |

So an epoch is signed well within the block after its close. Over a third of the CPU is batched hashing, a seventh executing, and 6% the rehearsal.
With the downloads at their worst, `kestrel params --preset continuous` gives 211 s of the 240, against 205 on the hourly chain. The last row does not test that: it has no slow link.

The 2,293 MiB is above the default `memory_mib` of 1,900, where Go's collector would have run without a pause. A higher default would have loosened the hourly chain's limit, so the limit now gives way to the live heap and an eighth.

## Decisions

**Confirmed epochs are replayed in one machine.** An earlier measurement put a replay of two blocks at 76 ms, of which about 50 went on copying tiles. With 512 epochs that made the estimate 235 s.
So a run hands its machine to the next, and hashes an end only if the ledger may ask for it: the target's, the newest paid one's and later ones.

The first plan stopped there, since the last root is checked. That misses the usual theft, which changes only a record of the outbox: the next epoch overwrites it, and all later ends are true.
The skipped ends therefore count as taken on trust, and the check of missed epochs goes over them once the defence is idle. If the last root does differ, the replay is repeated with every end hashed, to name the epoch.

**Annals travel 256 to a part.** One at a time, 512 would take 51 s at 100 ms each. Putting them in every head would cost each seat 55 KB twice a second.

**A download outlasts a record.** Starting again could lose the 105 s that a full state takes. The replicas keep the state before for a window, so the validator goes on from that for as many blocks.

**A withdrawal travels in 16 bytes and a bit,** as the guard on admission counts it. Zstandard alone promises no size, and is not used on a part that is not full, of which each of 512 epochs has one.

**Made money is judged by the escrow.** Comparing one epoch's balances with its own deposits is exact, but forgets the debt at a wipe, and would stop an application that pays out of a pool.
So heads name the escrow, and the validator signs nothing while the balances and the pending payouts exceed it. Deposits that it has yet to execute hide as much as they add, and only until it has.

**A seat's own silence is estimated.** A seat that is listed as absent is connected to nobody, so no head can tell it the count. The block times since its last head bound that from above.

**A signature covers since when the terms hold.** At first it named only their hash. The thief of an old replica key could then give a validator true inputs and a false first epoch. It would install the image again, or skip it, and sign a false span that the ledger takes.
For the same reason terms are checked before use, since a piece outside memory would crash it.

**A validator that is too old stays connected.** It is then awake and signs nothing, so each epoch waits for its window. If it left, the others could confirm a lie at once.

**The watcher keeps verdicts in bundles** of 16,384 epochs. A file for each would be 21,600 files a day. Hourly epochs keep their own files, which older data needs it to read anyway.
It writes its checked state once it has passed a record, so a restart finds no gap.

## What is left

- No run has had 100,000 epochs. The validator's lists are bounded by the unrecorded epochs, and the watcher's by 32,768.
- After a wipe the check starts from the genesis, at a round trip and a hashed end for each epoch, and gives up beyond 2^20 of them. It delays no defence.
- A guest that mishandles money in every epoch adds a line for each to the watcher's alarm.
- A watcher that starts while an epoch is being paid does not count what that one still owes.

## Tests that changed

None was deleted, and none asserts less.

| test | change |
|---|---|
| validator: `follow_test.go`, `truth_test.go`, `claim_test.go` | They build the new types. The test of yielding also shows that a closed epoch does not wait. The test of claims adds twice the new limit. |
| validator: `world_test.go` | Its world follows each epoch's terms, and keeps its liars past a close. |
| validator: `oldkey_test.go`; partstore: `inboxes_test.go` | They use the shortened messages. |
| provider: all that build a session or read the closed epoch | They call `started` and `closed()`. |
