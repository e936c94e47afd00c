# A wiped validator's download

**The problem.** In `cold` a wipe took 108 to 130 s. Three replicas each give the honest seat a 200th of 70% of a gigabit, which is 1.31 MB a second.

**The roofline** is the entropy of what it must fetch.

| | bits each | MB |
|---|---|---|
| 8.4 million lognormal balances | 16.6 | 17.4 |
| 2.4 million scratch words, and their places | 66 | 19.9 |
| 2.05 million records | 37 | 9.6 |
| 2.07 million random calls | 151 | 39.1 |
| **all** | | **86, or 65.5 s** |

Zstandard made 103.8 MB of that, and coding by columns makes 87.6, which is 0.98 of the roofline. `go test ./internal/lab/bench -run '^$' -bench AWipe -benchtime 1x` measures it, and times a recovery alone.
Each figure here is one run on crowded cores, so only bytes, paced downloads and memory mean anything. The whole wipe then took 85 s.

## Options

| | what it gains by itself | |
|---|---|---|
| **columns of bytes, each with its own entropy coder** | `cold`'s download falls from 79.4 s to 66.6, and that at the guard's limits from 96.1 s to 80.9 | chosen. Memory takes the shorter of that and Zstandard, so stored parts open, and code packs as before |
| **borrowing the strangers' fifth of the link while it is idle** | from 66.6 s to 53.1, in a benchmark that assumes the loan | chosen; see below |
| **a least price of 8 KiB for a part, where it was 32** | 11 s for 512 short epochs, by arithmetic. An exodus's parts, which pack to less than 32 KiB, would otherwise gain nothing | chosen. A missing part still costs 32 |
| **downloading 512 confirmed epochs ahead, where it was 32** | the guard's last quarter arrives during the execution: 14 s of the worst case | chosen |
| fetching only the parts that an epoch touches | 7 s in `cold`, for the outbox, and nothing at worst | not built: a state with holes reaches every part of the machine |
| preferring the seats that have lately downloaded least | 20 s in `cold`, whose flood starts that much sooner | not built: liars who start with the wipe lose nothing |
| downloading from the public ports too | most of `cold`'s download, since its liars leave those ports alone | not built: liars who use them too bring it back to the loan's gain, and a validator would need a second way out |

**The loan is no defence.** The entropy alone takes longer than the target of 65 s, so only more of the link can reach that. It helps when many seats start at once. But liars who also flood the public ports take it away, and `cold` does not. So `kestrel params` counts on none of it.
Its cost is that strangers who all start at once overfill the link by a fifth for one sweep, which queues 4 ms. The loan takes a minute to grow back, so they cannot repeat that in each round.

**A wrong guess.** The first version put all of a part's messages in one table. In a mixture of kinds every column then tells the kind again, and random mixtures reached 0.944 of what the guard counts. With a table for each kind they reach 0.867.

## On real processes

`cold` at `a7c9aa3a`, with every process on 8 cores, recovered in **66.0 s, which misses the target of 65.** The state took 32.2 s, the inbox 21.9, and the calls that come last in it 11.1. We did not run it again.
`guard` at `046d27d3`, on 18 cores, recovered in 55.8 s, with 63.96 MiB and 3.29 billion steps unrecorded. Its state took 17 s, so it is far from the worst state that the next section allows.

## The worst case

A column costs its entropy, so a field with few values has a bound. `pack_test.go` packs the most random data of each sort.

| | bytes | why |
|---|---|---|
| a balance | 5.5 | 2^23 of them sum to less than 2^64. So what lies above bit 40 has a mean of 2, and at most 2.8 bits |
| a record | 12 | 23 bits of account, 64 of amount and 1 of status. To need more than a byte for stamps, each part must hold the ends of 256 epochs, which takes 65,536 epochs of a million withdrawals |
| a message | 0.9 of what the guard counts | a withdrawal is the worst, with 110 bits in 128 |

The old figures, 211 s and 205 s, assumed that nothing compresses. But they left out five things: packets' headers (7% of a share), the leader's pause while it commits, the deposits' records (25 to 34 MB), the proofs, and the least price of a part. With those the first was about 275 s, which is past the budget.
It is now 202 s. An hourly chain's is 207 s, since no guard keeps its calls from coming last. A guest that writes outside the tables has no such bound, and a validator logs an estimate from its own state.

## The validator's memory

At the guard's limits, in ten epochs, its live heap is 1,333 MiB. But with 8.4 million accounts, and 3 million withdrawals and the calls spread over 18 pending epochs, it was 3,505 MiB. With the collector's room that leaves nothing of 4 GiB.
Ten scattered writes to each tile made each epoch's end a whole new copy of the tables. A tile now shares an earlier version, and lists the words that differ, until those are a quarter of it. That gives 2,089 MiB, and 84 s of CPU against 82 (`AWipe/spread`, one run each, side by side on crowded cores).
The same run pays all the withdrawals. Pages cannot hold up a game, since each turn asks for the games' moves first.

## Tests that changed

| test | change |
|---|---|
| `TestTheWorstRecoveryCountsEveryStage`, `TestParamsDefaultToTheReference` | the new sums |
| `TestNoHeadsOfAnOldKeyCostMoreThanOneRebuild` | makes the same draws, and puts them in the settlement, where the deleted fallback did |
| `TestAValidatorHasNoOtherWayOutOfItsProcess` | allows the entropy coder's package |
| the seats' port's `share_test.go` | passes the downloads' rate in place of the link's |

## Lending the whole fifth

The loan was eight ninths of the strangers' fifth, since the kernel's pace added an eighth to it. The pace now takes its slack from the downloads' own share alone. So its ceiling is the same, and downloads get 90% of the link where they had 87.8%.
`AWipe/cold`, which assumes the loan, then downloaded in 51.8 s twice, against the 53.1 above. Its wipe took 62.2 and 62.5 s on 8 cores without AVX-512. A third run, and all three of the old commit, were cut off by our time limit of 108 s, set-up included.
`cold` ends at a block, so 1.3 s may or may not take it from 66 to 64. Its test of the loan now asks for 19.9% of the link, where it asked for 17%.

Execution already overlaps the inbox's download, and the link idles only in the last 11 s. Fetching the outbox then would gain 6 s. We did not build that: the translated scout copies all of memory, and a guest that read a missing part would fall back to the interpreter.
`cold` also plays an hourly chain, which has no [streamed frames](streamed-frames.md).
