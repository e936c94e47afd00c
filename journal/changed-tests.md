# A review of the changed fault tests

Someone who wrote none of the changes read them all against `3722c91`. A "wrong edit" below was made to the system, to see whether the test fails.

| test | verdict | why |
|---|---|---|
| `starved.toml` | **weaker; mended** | Counting ticks for blocks is fair, since every block was once a tick or full. But a leader whose clock counted its pauses passed, and one that ticked by the wall clock alone met the limit of 42 exactly, and broke only `slow_move`. With blocks of 100 ms and the same limits, the second takes 46 and 63 ticks, and the true leader 38 in all three runs. The first takes 40 and 52, so only the rounds' own tests are sure to catch it. |
| a provider that is fed false blocks | **weaker; mended** | It had stopped checking that no overdraft is bought. Now the provider does quote for one, and the ledger must refuse. It fails if the ledger ignores a quote's hash. |
| the seat in debt (`debt_test.go`) | **weaker; mended** | Debts and TLS are gone, but no quick test limited the gap between blocks under 199 greedy seats. `TestSeatsThatUseAllTheirSharesCannotStopTheBlocks` does, to the same 30 block times. |
| `storm.toml`'s attacker (`986fb3f`) | **weaker in one way** | It was changed after it filled 29 blocks of the 30 required. No limit moved, and liars no longer waste their turns. But a liar with no move of its own has stopped leeching, and nothing requires the run to have a slow block. The most that copies can cost is tested only by [simulation](stealing-rounds.md). |
| `mob.toml` | new, and **kind** | Its users come 20 s into the flood, as was specified. A burst from fresh hosts does its harm before that. |
| waiting for providers in a drill | the test was wrong | Drills always meant their providers to be there for the first user. The failed run was within the old limits, the new ones are tighter, and one provider is still wiped under load. No drill restarts every honest provider at once. |
| `after_s` in `rush` and `overload` | the test was wrong | It was the generator that fell behind. The rate, the count and the limits are unchanged. A replica's first 10 s are not measured. |
| `TestNoBlocksPileUpWithoutAQuorum` | rightly replaced | A fixed schedule allows one short gap, and the new bound is the tightest that it meets. Making up missed blocks failed it 3 times in 3. |
| `recovery_blocks` | as strict | The block before a commit is the one after which the old count saw the offer. The limits are unchanged. |
| the TypeScript crowd | as strict | The old client signed expired fillers again by itself. The user's own move must still be saved within its limit. |
| the checker's bound, 320 to 340 | rightly replaced | The promise changed, to 640 blocks of the 650 allowed. No scenario's `wait_max` rose, and the seconds are now judged too. |
| `no_ticks` and *hindered* | stricter, with a gap | Idle blocks count against the deadline unless the leader was hindered. But any election, or any fault on the leader, excuses a gap of any length. Only `block_gap_max_ms` and `elections` catch that. |
| `sybils`, `fast`, `bank-run` | stricter | Limits were only added or tightened. |
| the sybils' calls (`432f045`) | stricter | Their queue grew fourfold, and they must fill it in the same 120 blocks. |
| thieves and knocks | as strict | The same crowd and the same deadline. The repeated knock now allows the seat one try, where it had a minute. |
| the seats' floods | rightly replaced | Each old kind has an heir, with as many strangers' connections. A seat has one turn, so one that lies floods only while the game stands still. We compared the code, and not the load. |
| the liars | rightly replaced | A late lie cannot chain splits in one block, since the ledger asks only for what is due. |
| tests of `pull`, `door`, `seat`, `seatport` | rightly replaced | Seven wrong edits each failed an heir: the wall clock, a tick before its round ends, a block that waits for ever, no credit for copies, no allowance for the link, a second turn by reconnecting, and connections that outlive a seat. |
| `false_claims` in `upkeep` and `rekey` | the tests were wrong | The figure is for one epoch, and both asked for the total. Each now asks for all of an epoch's lies. |
| the audit of archives, and the observer | as strict | The audit starts where the retention does, which is block 1 by default. A gap in the record still fails. |
| forged rates and offers | rightly deleted | A provider sends no move, and there are no offers. |
| CI's limit on long tests, 20 to 30 minutes | no test's limit | It covers a whole package, which has grown. |

**`no_ticks` in `cold.toml`, at block 637.** It was blamed on parts that filled a round and so withheld the tick, which `db66c69` fixed. We ran two epochs of 10,000 withdrawals among 300,000 accounts,
with `lane_bytes = 262144`. Without that commit the run broke `no_ticks` six blocks after the first epoch was paid, and with it the run passed. We did not see the record of the first failure.
