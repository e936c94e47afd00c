# Bug 1052: a thief's guest fills a validator's memory

This is open.

**What happens.** A validator holds the end state of each pending epoch. Those share the tiles that did not change. The thief of a replica's old key names a guest of seven instructions, which changes every tile.
Each epoch then costs about 310 MiB, so 32 would take nearly 10 GiB, and the runbook gives a validator 4. `TestAThiefsGuestCannotFillAValidatorsMemory` measures that with three.

He must first keep the validator from every true replica, and it must not have heard of the new key. It is then absent anyway. What he gains is a crash, and so one more restart after he lets go.
A chain's own guest would cost the same if it wrote so much.

| option | why not |
|---|---|
| execute only terms that the council has signed | Code lies in the state, so a false recorded state does as well as false terms. |
| execute no further epoch above the operator's limit on memory | That limit is soft on purpose, since 32 true epochs may pass it. An epoch that waited would lose ticks. |
| execute no further epoch when the machine's memory is nearly used | This looks right, since the oldest games go on. It needs the limit of the cgroup, and a measure of the dearest true chain. |
