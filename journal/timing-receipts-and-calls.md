# Timing receipts, proofs and calls

**The problem.** [Payouts](payouts.md) and [tags](tags-accounts-and-calls.md) had been timed at two sizes, and the rest of what an exchange needs never had.

Each cell is the seconds for 500 and for 5,000, and in brackets the caller's processor seconds for 5,000.

| | command | Go | TypeScript | curl |
|---|---|---|---|---|
| a paid withdrawal's receipt, 16 at once | 17, 207 (380) | 2.7, 26 (6.9) | 11, 84 (45) | 2.4, 17 (2.6) |
| verifying one | 20, 66 (191) | 0.6, 4.5 (3.4) | 7.1, 30 (26) | |
| a balance's proof, 16 at once | 16, 103 (243) | 5.5, 38 (7.4) | 13, 77 (44) | 3.0, 20 (3.5) |
| a swap and its result | 24, 137 (260) | 3.0, 20 (5.0) | 13, 46 (35) | 12, 82 (143) |

These are single runs on a devnet with 2 s blocks, the swap and 100,000 accounts. The devnet and the caller shared four cores with other work, and the machine's load was 104 to 251, so trust the processor times more.
The clients had 500 swaps at once, curl 200 that were signed beforehand, and the command 100. The clients and the command verified every receipt, and curl's were only counted. Every swap gave a result.

## The worst gap

At first, 500 proofs of balances took 27 s from Go. Each replica unpacked and hashed a whole part for each proof, and the one that gathers [rests for 20 times as long](bugs/bug-1123-balance-receipts-took-every-core.md).

| option | |
|---|---|
| rest less | That brings back bug 1123. |
| hash in batches | The unpacking and its check would remain. Not built. |
| keep a few trees | A flood could ask for more parts than are kept. |
| **keep the leaves and one level of nodes, for every part of balances** | Chosen: 27 s became 5.5 s, in one run each. It takes 24 MiB for 3 million accounts, and 66 MiB at most. |

A warm proof is about 200 hashes. The rest stays, and now matters only for a cold one. The flood of bug 1123 was not repeated.

## What is left

The command takes one receipt or call at a time, and starting it costs about 40 ms of processor time. Use a client for thousands. TypeScript spends about 5 ms on a receipt's three signatures.
