# A guest that stores much

**The problem.** With a scattered store in every 42 steps, one proof took 5.9 s, and a move has 4. Founding [tries 24 calls](tags-accounts-and-calls.md), which is no bound.
There were two causes. Once the timeline was over its budget, one large checkpoint put off the next for hundreds of millions of steps. And a replay hashed a path for every store on its way.

| option | |
|---|---|
| meter stores in the machine | The only bound on the rebuild's hashing. But a user could then halt a guest in the middle of a message, which loses money, and ordinary C stores to its stack all the time. |
| shorter histories for other guests | A true bound at about 2^26 leaves. But `trace_bits` cannot be amended, so no reference chain could change its guest. |
| keep every checkpoint on the disk | 9 GB at 1 in 42, on a disk that a validator must be able to lose. |
| **sparse checkpoints, each at most a copy of memory** | chosen; no rule changes |

Past its first budget a history takes a checkpoint every 2^24 leaves, out of half a byte for each leaf. A tile with many changes is kept whole, so no checkpoint costs much more than the tiles that the guest changes.
So for any guest the gap is at most 2^24 leaves, or about two for each of those bytes: 2^26 for 32 MiB, and 2^29 for all of memory. A replay hashes each changed tile once.

`BenchmarkAGuestThatStoresMuch`, on 8 cores without AVX-512, in the old format. These are single runs. An answer is the slowest of 16 cold proofs, each with two replays or more.

| one store in | over | leaves | rebuild, s | answer, s | kept, MiB | before |
|---|---|---|---|---|---|---|
| 420 | 32 MiB | 2^32 | 22 | 0.005 | 715 | 29 s and 0.005 s |
| 42 | 32 MiB | 2^32 | 63 | 0.55 | 1,893 | not run |
| 42 | 32 MiB | 2^30 | 18 | 0.49 | 989 | unfinished after 170 s |
| 42 | 128 MiB | 2^30 | 20 | 0.98 | 1,070 | unfinished after 170 s |
| 7 | 128 MiB | 2^30 | | | | not run; **still unfinished after 170 s** |

## What is left

**With a full history, a guest can still outlast the clocks.** The bound is on the steps of one replay, and on memory.

- The rebuild grows with the rate of stores, and so does a replay. The last row would not fit the budgets.
- Liars can ask for thousands of proofs at once. At half a second each, 3,000 take three minutes on 8 cores.
- A guest needs no stores to be slow. One that chases pointers waits about 100 ns in every step, which is seven minutes for 2^32. Metering stores would not stop it.
- Each pending epoch has its own allowance, so such a guest can need more than a validator's 4 GiB.

That was [bug 1482](bugs/bug-1482-a-guest-that-outlasts-the-clocks.md), whose fix took the shorter histories after all.
