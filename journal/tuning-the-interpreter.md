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
A block now also starts after padding, and a test holds that for all 64.

## What a native user mode would gain

The same program as native code takes one step an instruction, so 17 times fewer. But its 2,370 stores to the stack would still cost 128 each, or 303,000 of about 330,000 fuel, unless the stack were kept out of checkpoints.

| | interpreted | native, by arithmetic | |
|---|---|---|---|
| hashing and sorting, fuel | 758,392 | about 330,000 | 2.3 times as much work a second |
| a loop that stores nothing | 16 to 20 for each instruction | 1 | 18 times |
| a sale in the swap, fuel | 7,888 | about 6,500, or 5,000 if the machine also walked storage | 320 to 410 a second |

So a user mode is worth its new rules for the judge only for applications that compute in registers, such as a check of a signature. Calls that move money would gain more from cheaper checkpoints.
