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

## Bug 2563

It has since become [a stated requirement](shared-cores.md). What follows is how it stood before.

A round's clock counts at most two sweeps for any gap between sweeps, which is 40 ms with blocks of 2 s. So replicas that get a core every 125 ms make 29 ticks in 60 blocks, and every 400 ms, 9. The clock never sticks.
Whatever goes by seconds then fails: this script, a scenario's load, and the checker's `no_ticks` and `deadline` where the leader's measured wait does not cover the loss.

It is open. To count the whole gap would make ticks of time in which the replica asked nothing and read nothing, and a lie gains each of those.
`TestTicksKeepTheirRateWhileTheReplicasWaitForCores` is marked.
