# Constants under which everyone can leave at once

**The problem.** 3 million users at 10,000 a second are 150 blocks of 20,000 withdrawals. A seat that holds out keeps all of them pending and unrecorded at once. A block took 2,048 moves.

| limit | what the exodus needs | what a new chain has |
|---|---|---|
| `block_moves` | 20,000, and 40,000 after a gap of 4 s | **49,152**, where it had 2,048. The log's entry would allow 53,318. |
| an epoch's places | 600,000 in 30 ticks | 1,190,912. The rest of the 2^21 is kept back for an hour of blocks. |
| the guard | 45.8 MiB | 48 MiB, or 3,145,728 withdrawals; then 512 a block up to 64 MiB |
| steps | 384 million | 3,171 million under the guard |
| the outbox | an epoch's 600,000 records | 2^21 |
| pages and the lane | 23,438 pages, in 16 blocks that are no ticks | 1,536 a block |
| unpaid epochs | 6 | 32 |

So one constant changed, and no rule. The wait is 30 ticks, 300 more, and those 16 blocks: 692 s. The next limit is the epoch's places, at 19,848 a second while a seat holds out. That is a burst: [the guard sustains 2,586](bugs/bug-1401-the-steady-rate-was-a-burst.md).

**Options.**

- Raising `block_moves` in the preset's `Fill` was the first plan. But an amendment uses `Fill` too, and may not change `block_moves`. So a new chain starts from `Preset.Base`, and a stored one keeps its blocks.
- `reserved_withdrawals` of 320 would lift the steady rate to the blocks' 24,576. It would also cut what each block promises once the guard binds by three eighths.
- Keeping no places back on a pipelined chain would do the same. Liars who fill 43 lanes in a row could then hold a full epoch open, and no withdrawal would enter.

**What it costs.** A month of full blocks takes 13 times the disk, and 24 times the fees. A censor must buy 24 times as many slots, so the scenarios in which one fills the blocks now state `block_moves = 2048`, and play as before.

**Changed tests.** `TestThePresetsGiveTheReferences` starts from `Base`, and also holds an amended chain to 2,048. `TestParamsDefaultToTheReference` checks both presets.
