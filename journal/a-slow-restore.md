# The restore that seemed stuck

`tools/repro/backup-cut-short.sh` once gave up on a record after a restore. Its epochs had been slow throughout, and its logs are lost. It allows 40 s for a window of 80 ticks, at 100 ms a block.

We played a copy that confines the nodes to one core after each restore, beside busy loops, and reads the game's clock.

| busy loops | blocks a second | of which ticks | outcome |
|---|---|---|---|
| 24 | 5 | about half | Both restores paid, each in 35 to 39 s. |
| 48 | 2.3 | about half | "gave up on epoch 6 to be recorded after 40 s", at 37 ticks of 80. |

In the second run the claim was in, and the clock gained a tick each second to the end. Once the loops were ended, that epoch and the next were paid within 13 s, with no restart.

**Cause.** The chain was slow, and not stuck. Starved replicas make fewer blocks, and a block is a tick only once a round has closed. Below two ticks a second the script's 40 s cannot hold. The promises leave out time in which the leader is starved.
This is a way to get that message, and fits the slow epochs. It is no proof of what that run met.

**What was changed.** No limit. The script's failure now says how long a replica ran, and how long it waited for a core.
