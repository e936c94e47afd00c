# Bug 711: a replica vouched for a copy that was only in memory

**How it showed.** [The outside check](../outside-checks.md) with seed 307 rolled a replica's disk back with `cp -a`, which is also how the runbook restores one. The replica caught up and voted, and `kestrel safe-to-stop` agreed three times.
153 s after the copy, all five lost their power and two disks were emptied, which the promises allow. A table of the third's log was then 0 bytes long, and its archive's label was damaged.
With three logs lost, the gates rightly stayed shut. No answer was wrong, but the ledger was halted until an operator would accept a loss (P43, P48).

**The cause.** A replica syncs what it writes, and took whatever it found at its start to be on the disk. `cp` syncs nothing. Linux writes such pages back after 30 s by default, and the check's machine was set to wait 600 s.
That is why earlier runs missed it. Had all five been moved to new disks, a power cut could have lost saved blocks.

| option | |
|---|---|
| Sync in the check, and add `sync` to the runbook | It hides the fault, and leaves safety to a step that an operator can forget. |
| `syncfs` | It is only on Linux, waits for other programs' data, and no simulated disk has it. |
| **Sync each file and directory at the start** | Chosen. PostgreSQL does the same after a crash. It costs one call for each file, which has not been timed on a full archive. |

A file that cannot be synced is logged and stops no start, since any file may be damaged (P44).

**The test.** `TestACopiedDirectoryThatHasServedSurvivesAPowerCut` failed before, with every gate shut.
