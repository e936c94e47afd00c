# Tuning the kernel's interpreter

**The problem.** A swap took 9,156 fuel, so the default constants allowed 226 a second, and a drill got 198.8. The target was 250. Fuel has to cover the kernel's steps, so only fewer steps let the weights fall.

## Where the steps went

Go has no jump tables on this processor, so the loop found an operation by testing its bits, and decoded all its fields whether it needed them or not. A program of 26,568 instructions that hashes and sorts took 32.4 steps for each.

| option | steps for an addition | |
|---|---|---|
| the loop in Go | 22, and 31 to 45 for the rest | |
| **a handler of 128 bytes for each operation, in assembly** | 19 | It is shorter than the Go was, since a division or a high product is now the machine's own instruction. |
| **and an operation for adding a constant** | 15 | A quarter to a third of all instructions are such. |
| handlers at address 0, so that the jump needs no base | 14 | It would move the code of both guests. Not built. |
| one bound on the address in place of a count of fuel | 14 | It needs equal weights, and the proof could not follow it. Not built. |
| instructions of 16 bytes, with whole addresses of registers | 12 | Every image would cost twice the heap. Not built. |

What is left of an addition is 4 steps to dispatch, 2 to pay, 1 to advance, 3 for each register, and the work itself.

| | before | the handlers | and the lowest weights that the proof allows |
|---|---|---|---|
| hashing and sorting, steps an instruction | 32.4 | 17.5 | 17.5 |
| the same, fuel | 1,151,876 | 758,496 | 758,392 |
| a sale in the swap, steps | 4,736 | 3,672 | 3,672 |
| the same, fuel | 9,156 | 8,188 | 7,888 |

The sale has only 80 instructions, and they take 1,473 of its steps. Reaching storage takes 1,400 more. Over half of its fuel pays for no step at all, but for the checkpoints that its five stores cost a validator. Stores to the stack are 40% of the fuel of the sorting, for the same reason.

The [proof of the weights](kernel.md#proving-the-weights) now takes the jump to a handler as a fork with 64 sides. It has 321 forks, and the longest path still leaves 19 steps. We lowered two weights until it failed: a slow instruction passes at 144 and not at 136.
It assumes that the byte which chooses a handler has been masked, as the interpreter always assumed of registers.

## What we got wrong

**The handlers made the validator's first pass three times as slow.** The translator starts a block only after a jump, at a branch's target, and at every 64th instruction. Padding lay between, so every second handler began in the middle of a block, and was interpreted.
The hostile application of additions used handler 0, and showed nothing. We added one that uses every arithmetic handler at random, to see what mispredicted jumps cost the host. Its history of 2^28 fuel took 9.6 s on 8 cores, against 2.7 s for additions. A full guard of that would have missed the absence budget.
A block now also starts after padding, and a test holds that for all 64. The same history then took 2.5 s.

## What fuel costs now

These are single runs of 2^28 fuel, on 8 quiet virtual cores of a 2.8 GHz Xeon. The budgets are 90 ns and 0.22 bytes.

| for each unit of fuel | steps | processor, ns | bytes kept |
|---|---|---|---|
| additions | 0.95 | 68 | 0.017 |
| constants | 0.94 | **70** | 0.017 |
| every arithmetic handler at random | 0.95 | 67, and 98 before the translator's fix | 0.015 |
| scattered loads | 0.87 | 59 | 0.009 |
| scattered stores, undone | 0.34 | 36 | 0.184 |
| the same, with the longest log | 0.34 | 38 | **0.185** |

## The largest block

A validator must vote on any block within half a second, round trip included, if the leader is one day to wait for the votes. `BenchmarkTheWorstBlock` times executing a block and hashing its history and its end, with a full heap, on those cores. These are the worst of five applications, as means of 5.

| `block_steps` | before the translator's fix | after | with a round trip of 100 ms |
|---|---|---|---|
| 2^24 | 566 ms | 338 ms | 438 ms |
| **2^23** | 252 ms | 225 ms | 325 ms |

We halved the default on the first figure. The second would have let 2^24 pass, but with no slack, so it stays halved. The price is that one call can have 8.4 million fuel, and the bucket holds 2^24.

## Withdrawals beside applications

Each row is one drill on the default constants, with votes, one validator and 20 withdrawals a second. A wait is from the request to the payout.

| beside | cores for the whole cluster | p50, s | p99, s | most blocks from saving to payout |
|---|---|---|---|---|
| no calls | 3 | 2.99 | 3.99 | 1 |
| `hostile-apps`: 8 swaps and 8 hostile applications, which ask for 3 million fuel a second of 2.1 | 8, shared with three other drills | 3.02 | 3.99 | 1 |
| `swaps`: 250 a second, of which 247.7 were accepted | 8 | 3.03 | 3.99 | 1 |
| calls of 16 million each, with `block_steps` at 2^24 | 8 | 2.98 | 3.97 | 1 |
| the same | 3, and not to itself | 3.16 | 5.89 | 2 |
| the same | 8, shared with three other drills | 3.17 | 7.58 | 3 |

All but the first and the third ran before the translator's fix, and all but the third with 2^24. The last two rows show that a validator without its cores does cost users blocks, and are the other reason for 2^23.
The 277 swaps that failed of 30,000 are most likely [too small to buy a token](attacking-the-kernel.md#the-144-swaps-that-failed). By arithmetic the fuel allows 258 a second at the drill's allowance of 8,100.

## A wipe, measured

`BenchmarkAWipeUnderTheKernel` has 8.4 million random balances, a full outbox and a full heap. Two unrecorded epochs hold 62.5 of the guard's 64 MiB, and 2.77 billion of allowance, with the calls as late as they can come. 3,184 lies at random leaves are in mid-game.
The validator then starts with an empty disk, and three stand-in replicas each give it a seat's share of a gigabit. It downloads 185 MB. In each run it went on to prove all 3,184 lies false, and won.

| application | cores | links | download, s | all due moves answered, s | memory, MiB | later moves a second |
|---|---|---|---|---|---|---|
| additions, before the translator's fix | 8 | with what idle ports lend | 110 | 125 | 1,613 | 4,235 |
| every handler | 3 | with nothing lent | 141 | 174 | 1,586 | 2,901 |
| scattered stores, undone | 3, shared with a drill at the end | with nothing lent | 141 | **189** | **1,985** | 281 |

The budget is 240 s and 4 GiB on 8 cores. `kestrel params` gives 226 s, since it takes off headers, the leader's commits and round trips, which these links lack.
The memory is the process's peak less the 1.5 GiB that the ledger and the liars held before. The replicas share the process, and have no delay.

**The last row's 281 moves a second is a warning.** A cold proof under that application takes 8 ms, against 1 ms under the others. The benchmark waits for each answer, so it does not show whether a real round would. It was [bug 3480](scattered-stores.md), which has been mended since.

Our first run met only 199 of the lies, since on a continuous chain a seat makes one claim in a block. The benchmark's own check caught that.

## What a native user mode would gain

The same program as native code takes one step an instruction, so 17 times fewer. But its 2,370 stores to the stack would still cost 128 each, or 303,000 of about 330,000 fuel, unless the stack were kept out of checkpoints.

| | interpreted | native, by arithmetic | |
|---|---|---|---|
| hashing and sorting, fuel | 758,392 | about 330,000 | 2.3 times as much work a second |
| a loop that stores nothing | 16 to 20 for each instruction | 1 | 18 times |
| a sale in the swap, fuel | 7,888 | about 6,500, or 5,000 if the machine also walked storage | 320 to 410 a second |

So a user mode is worth its new rules for the judge only for applications that compute in registers, such as a check of a signature. Calls that move money would gain more from cheaper checkpoints.
