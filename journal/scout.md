# A scout, with the interpreter as the authority

**The problem.** A wiped validator rebuilds 2^32 steps while its clocks run. At `1bacc1fe` one goroutine interpreted and wrote every effect, at 4 to 7 ns a step, so eight cores kept about six busy.
On a continuous chain two thirds of those steps need no history, and ran on one core. The aim was half the time.

**The roofline.** A frame of 64 leaves is 41 nodes. A node takes 37 ns with the SHA extensions of a Zen 3, which has no AVX-512, and gohashtree took 24 ns with the AVX-512 of a Zen 5. On 8 cores that is 12.7 s and 8.3 s.
The guest's call takes 0.8 ns a step as native C, since it waits for memory. So no first pass can beat 3.4 s.

## The design

A first pass logs only loads and stores, and any core can then run a batch from its log. Checking that each batch ends where the scout did is not enough: a scout with a wrong word in memory agrees with itself.
So one stage replays the log on a second memory, and the interpreter must make exactly the logged accesses. `machine.Log` has the argument. Nothing is kept of a batch until it and all before it have passed.

Translated code returns at anything unusual, and the interpreter takes that step on the same memory. So halts and waits have no second implementation. Each address is checked, and then cut to the 2 GiB that are mapped.
The code's own pointers lie below those, and it jumps only through a table of blocks. A block pays for its steps on entry, which bounds the log.

## What each change gained

| change | before | after |
|---|---|---|
| the first pass, translated | 3.6 to 6 ns a step | 1.0 |
| checking loads | | costs 0.9 ns a step; we had guessed 0.1, but each load misses the cache again |
| AVX-512, two groups of 16 in turn | 24.1 ns a node | 16.4 |
| our own routine for the SHA extensions | 37.2 | 38.5; it is kept because streams need it |
| a goroutine for each four rows, in place of workers that pass locks, with the rows fetched ahead | worst epoch 28.2 s | 23.0 |
| catching up without a history | 15 to 26 s | 4.6 to 6.7, and once 9.9 on a crowded host |

The recorder's own hash table was not timed by itself.

`kestrel bench commit --steps-log2 32 --cores 8`, old and new by turns, in the old format. Each cell has every run, in seconds.

| | `1bacc1fe` | with the scout |
|---|---|---|
| no AVX-512, ordinary | 39.0, 31.7, 25.6 | 24.6, 20.1, 18.5 |
| no AVX-512, worst | 43.7, 38.5, 31.3 | 27.7, 24.4, 23.0 |
| AVX-512, ordinary | 34.3, 35.0, 25.1 | 13.4 and 14.4, 15.2 and 15.6, 11.8 |
| AVX-512, worst | 44.5, 39.1 | 19.7 and 17.8, 16.2 |

Only the third runs without AVX-512 had a quiet host. **The AVX-512 machine had a load of about 200,** and we timed the command's history alone there, with priority. Load hurts the old single goroutine more, so its ratio of 0.39 to 0.47 flatters us.
CPU time fell from 25 ns a step to 16 or 17, and from 28 to 31 to 18 to 22. Without AVX-512 the floor itself is half the old time, which led to [streamed frames](streamed-frames.md).

## What lost

- **Workers that run translated code too** saved 3.6 ns of 27 in a prototype, but then nothing checks the translation. [The patch](scout-translated-workers.patch) applies to `1bacc1fe`, and also has the narrower formats.
- **Workers that climb the tree behind locks** sleep at each one: [a patch](scout-locked-rows.patch) on `79a8bb1b`.
- **AVX2 beside the SHA extensions** would gain at most a quarter by our count of the ports. It was not built.

## Tests, and what is left

`FuzzScout` holds the translation to the interpreter. Other tests plant 15 kinds of fault in logs, flip their bits, mistranslate instructions, spoil the scout's memory and inbox, and forbid executable memory.

| changed test | how |
|---|---|
| `TestEveryRoutineHashesAlike`, `TestHashingLeavesTheUpperRegistersClear` | They go through our routines' switches, since the one inside the library is no longer used. |
| `TestAValidatorHasNoOtherWayOutOfItsProcess` | It allows the library that reads CPUID, and the file that maps anonymous memory. |
| the histories' tests | They fail on any logged error, and the random layouts vary when the guest is translated. |

A translation that [crashes](bugs/bug-1481-a-crash-in-translated-code.md) is survived. One that looped would take the validator with it. `MemoryDenyWriteExecute=yes` is then the way out. The shipped units do not set it.
A guest that keeps jumping into the middle of blocks makes the scout slower than the interpreter. We did not time that.
