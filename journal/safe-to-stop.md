# When a replica is safe to stop

**The problem.** The runbook said to go on to the next replica when `/readyz` said `ready`. A replica that was emptied says so as soon as it can vote, and fetches the old
blocks afterwards. Emptying five in turn destroyed 106,296 of 130,000 blocks.

| option | why not, or why |
|---|---|
| Not `ready` until the archive is whole | A balancer would drop a replica that can serve nearly everything, for hours on an old chain. It would also say nothing of the other four. |
| Ask the replica that is to be stopped | It is often the one that hangs. |
| One answer for a restart, and a stricter one for emptying | A machine that is restarted may not come back, and an operator could ask the wrong question. |
| **Ask all the others, as if it would never return** | Chosen: `kestrel safe-to-stop`. |

Another replica is *sound* if it serves, lacks no block and no part of a recorded state, and stores a block that is newer than any that a replica had when the question was put.
That last shows that blocks are being made, that its disk still writes, and that it holds whatever the one to be stopped does. Replicas are counted by their numbers, so two addresses of one do not pass for two.

Three sound replicas make blocks, let the stopped one back through its gate, and can lose two more disks. But a rolling restart that went on at three would stop the next
replica before the last was back, and so run with no margin throughout. So the command wants all four, unless the operator names one with `--despite`.

**What it cannot see.** Damage that no scrub has met yet, which is why it wants three copies and not one. A second operator who asks at the same moment: if neither
gave `--despite`, three remain. And a validator that can reach only this replica. Counting seats would let the liars forbid all upkeep, so that is left to `NoSeatConnected`.
