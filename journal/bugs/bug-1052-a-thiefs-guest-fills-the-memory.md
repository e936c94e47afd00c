# Bug 1052: a thief's guest fills a validator's memory

**What happens.** A validator holds the end state of each pending epoch. Those share the tiles that did not change. The thief of a replica's old key names a guest of seven instructions, which changes every tile.
Each epoch then costs about 310 MiB, so 32 would take nearly 10 GiB, and the runbook gives a validator 4.

He must first keep the validator from every true replica, and it must not have heard of the new key. It is then absent anyway. What he gains is a crash, and so one more restart after he lets go.
A chain's own guest would cost the same if it wrote so much.

| option | why not |
|---|---|
| execute only terms that the council has signed | Code lies in the state, so a false recorded state does as well as false terms. |
| execute no further epoch above the operator's limit on memory | That limit is soft on purpose, since 32 true epochs may pass it. An epoch that waited would lose ticks. |
| allow each epoch the memory that its messages' steps can change | The thief names the messages too, and 300,000 steps change it all. |
| **execute nothing more while the machine's memory is nearly used** | chosen |

**The fix.** A run looks at the heap before it starts, and every few milliseconds of a history. Above three quarters of the cgroup's limit, or else of the machine's memory, it collects, and then waits. The games of the executed epochs go on, and the first true head lets go of the thief's.
A true chain that needs so much now loses ticks in its newest games, with an alarm in the log, where the kernel would soon have ended them all. A machine with more memory waits later.

**The test changed.** It compared three epochs with one, and allowed each 96 MiB so that 32 would fit. That cannot see a limit which binds at the tenth. It now names all 32 to a validator that has 4 GiB, and allows the same 96 MiB for each.
