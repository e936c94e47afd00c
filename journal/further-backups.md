# A further backup costs what changed

**The problem.** With 960,000 withdrawals stored, a backup that added only empty blocks took 4.7 s, against 8.8 s for the first. Each run read, decoded and hashed every old block.
Reading the code showed a second cost. To stay whole through a crash, a run copied the newest file of blocks into its draft. That file has 1,024 blocks, so up to 10 GB at 49,152 moves each.

| option for the old blocks | cost | what it misses |
|---|---|---|
| Read them all. | the whole backup | nothing |
| Read each file's slots. | 60 bytes a block, or 950 MB after a year | rot |
| Compare each file's size with a note. | one call for 1,024 blocks | rot |
| **That, and read a share in turn.** | 256 MiB, and as much as the run adds | rot, until its turn |

Nothing finds rot without reading, so this is a real trade. A backup of under 256 MiB is still read whole. A file that is cut short or deleted is found at once. One rotten block makes the run start again and read everything, and so does `--verify`.
That switch is off because it costs the whole backup. Rot can be mended only while some replica keeps the block, so the runbook asks for it weekly. A note that is lost or damaged costs one whole reading.

**The newest file.** The draft now holds only the new blocks, and the step after the commit adds them to the backup's file. That step can be repeated, so the commit is still one rename. Adding them before the commit would write them once and not twice, but a run that failed would then leave blocks beyond the backup's snapshot and states.

**What still costs the same in every run:** reading the genesis, writing two snapshots and checking the recorded states. Those grow with the accounts, and not with the history.

`TestAFurtherBackupCostsTheSameHoweverOldTheChain` counts calls to the disk, and `TestFurtherBackupsMendOldBlocks` harms old files. The other tests changed only in how they call `Put` and `Config`.
