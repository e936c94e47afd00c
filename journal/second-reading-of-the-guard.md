# A second reading of the guard, and of the tests that changed with it

The reader wrote none of the guard, offers, assets or the checker's passes. The method was to read each change to an existing test or rule beside its old form, and to ask what it would now let through.
[Bug 3820](bugs/bug-3820-abandoned-copies-refused-a-waiting-move.md) came from the same reading.

## The heaviest wipe

`BenchmarkAWipeAtThePeak/spread` had taken 380 s on about one core, against a budget of 240 s. A validator is promised eight.

| cores | back after, s | download, s | processor, s | live, MiB | peak, MiB |
|---|---|---|---|---|---|
| 8, with nothing else on them | **167** | 142 | 390 | 2,673 | 3,196 |
| 3, which a compiler and tests shared for a minute | 267 | 142 | 278 | 2,653 | 3,224 |

    go test ./internal/lab/bench -run '^$' -bench AWipeAtThePeak/spread -benchtime 1x -timeout 1h -lent 0

Each is one run, with a CPU profile on. On eight cores it used a seventh of one while the state arrived, and then about five until the end. So it ended 25 s after its download.
At the 1.12 MB a second that `kestrel params` assumes, the download takes 24 s more, and a table of assets would add 9. That gives about 200 s, within the estimate of 229. **No constant was changed.**

- **The sum is right, but one of its reasons is not.** The guard assumes that executing a message is hidden behind downloading it. Here executing takes about 75 s for 50 s of download. It fits because these transfers are charged 80 bits and pack to 56.
- **The cost is in the memory's tree.** On three cores, 43% of the time went on carrying stores up it, and 15% on the collector's own workers.
- **Memory has little slack.** Lies can add 272 MiB. A validator with 4 GiB starts to hold back epochs that are not urgent at a heap of 3 GiB, and this benchmark has that switched off.

## The tests

| test | what changed | verdict |
|---|---|---|
| `TestNoFloodStallsARepairOrKeepsOutTheCover` | On edition 5 its stand-in claims every pending epoch, and not only the oldest | **As strict.** A real validator backs every pending epoch. The floods and the 600 blocks stay, and the new limit of two windows is far tighter. |
| `TestARecordDoesNotStrandAValidatorThatIsDownloading` | A vote with no inputs counts if its end is newer than the record | **Weaker, and mended.** Such an end cannot be fetched, so the vote does show execution. But one epoch past the record was enough, where the old test needed a pending one. The end must now also be no older than the last close before the return. All five cases pass within the same three blocks. With no superseded state kept, two of edition 5's three cases fail. The third wants the genesis, which replicas keep anyway. |
| the SDK's "pays each payment once while the replica in use is paused" | It orders again after a proved expiry | **As strict on paying once:** the feed must hold exactly the 200 ids that were reported, so an expired order that was paid fails it. "No order expires" is now held only by the long run, and on a simulated clock. The quick run has lost it. One run with `KESTREL_LONG` passed, with no expiry. |
| the ledger's model of epochs | It took a new epoch's contract from the ledger itself | **Weaker, and mended.** It uses the genesis's until an amendment is in force. |
| `scenarios/guard.toml`, `BenchmarkAWipe/guard`, `TestTheGuardOfEdition4StopsAtItsLimitsInBytes` | Pinned to edition 4 | The same limits on that edition. **Edition 5 has no drill of the worst return on real processes.** It has the benchmarks, and `sustained-wipe` at an ordinary load. |
| `TestANewChainAdmitsThreeMillion…`, the packing of balances, the longest move | More real moves, more entropy, a longer move | Stricter. |
| `TestANewChainsRecoveryAndExodus` | Edition 5's figures | Exact as before. Edition 4's are unchanged. |
| the marked test of bug 3522 | Replaced, with the fix | The answer is now worked out once, at the announcement. |
| `guard-slows` | Its floor fell from 15 to 12.5 MiB after a run gave 13.08, and its holdout became a silent seat | The floor only shows that the bucket of 12 MiB ran dry, as 12.5 still does. The limits on the rate are unchanged. |
| `at-once` | After a run missed a p99 of 4.7 s, it allows a maximum of 6.8 s for 13 s, and then a p99 of 4.5 s | **Weaker than its first draft,** which never passed. The 6.8 s was fitted to a run, so it records what two vain waits cost, and shows no promise kept. The first limit has since been restored, and the miss is among [the missed figures](../docs/results.md#missed-figures). |
| the stand-ins of `broken-seats-small` | Their conduct goes by the time of an epoch's offer | As strict. The limits are unchanged, and lag still runs from the commit. |
| `sustained-small`, `assets-small` | Limits added, and a floor of 1 replaced by 380 | Stricter. |
| the kernel's differential test | It skips the model's cells that stand for holdings | The old model had no such cells. The rest is compared as before. |
| the checker's twins, and the orders of a close and a confirmation | An appendix may confirm what its block closed | As strict. Blocks without one draw the same numbers. |

The other changes that were read are renames, new arguments and added cases.

## The checker

**Its passes.** It now keeps only an outline of each block, without the users' moves, so a pass that still looked there would be blind. Every loop over a block's entries was followed. Those that need users' moves read whole blocks.
The escrow's equation survives for each asset, and the supply's is new. Balances are compared after every epoch on one of two paths, and the two paths' roots must agree. It judges up to 399 `busy` answers, where it judged 200.

**Its guard** has the same author as the ledger's. Each of the twelve rules of [the page](../docs/guard.md), and the rules on closes and records in [the protocol](../docs/protocol.md#recording-now-and-then), was compared with it by hand. No difference was found.
It takes only `BlockReserve`, `EpochSteps` and the constants from the product. But no block lists the superseded states, so it sees a wrong one only if that changes a target, or the oldest epoch that a vote may name.

## Bug 3621

A chain with three replicas needs a longer absence budget for edition 5's guard, and a repair could change no budget. So its repair stayed in edition 4, where a flood can stall it.

| option | verdict |
|---|---|
| Raise the edition with the old budget | A wiped validator could then be late, which trades a delay for a theft. |
| Let a repair set any budget | Nobody can leave during its notice, so the council could lengthen every wait at will. |
| Work out the needed budget in the ledger | It does not know the number of replicas. |
| **Let a repair that brings votes add up to a quarter, and as much to the window** | Chosen. The estimate grows by a tenth, and such a repair could double the window already. |

`TestEveryRepairBringsDebts` was marked, and passes now. Two more tests hold the limit, in the ledger and in the checker, whose copy has the same author as the rule. No such repair was played on real processes.
