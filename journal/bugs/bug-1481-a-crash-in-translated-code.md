# Bug 1481: a crash in translated code came back after each restart

The [scout's](../scout.md) checks caught a wrong value, but a fault ended the process. A restarted validator has the same epoch to catch up on, so it would have died at the same step until a lie had won.
We know of no guest that causes one. The tests overwrite the translation, and the first of them ended the test program.

| option | |
|---|---|
| the scout in a process of its own | It catches everything, but needs shared memory and a second program to supervise. |
| a file that exists while translated code may run | Every kill or power cut would then slow the next recovery. |
| **recover from the fault** | chosen for bad addresses and divisions |
| **keep the runtime's report of a crash** | chosen for the rest, in a validator |

Translated code never touches the stack, so Go takes its fault for one of the caller's, and can recover. The scout then adds an impossible access to its log, and the usual check sends the work to the interpreter.

Go survives no illegal instruction. So a validator has the runtime copy its last words to `crash.txt`. If those name code that the runtime does not know, later processes only interpret, and say so.

**What is left.** A watcher or provider keeps no such file. A translation that looped for ever would stop the collector, and so the process. Each block pays for a step or more as it is entered, so no guest can cause that in a right translation.

**What held.** An address is compared in all 64 bits and then cut to the mapping, stores start at the data, and jumps go only through the table of blocks. An entry runs at most 4,096 steps.
Histories and `CatchUp`, which watchers and providers use, take nothing from a log before both checks have passed.
