# Bug 701: chatter kept a wiped replica out, behind a link of 1 Mbit/s

**How it showed.** `tools/peerfaults/thin-link` failed once the replicas' links came. After 45 s the wiped replica had no open gate, or no leader that it heard steadily. At `1bacc1fe` it was sound after 17 s, with the link 89% full.
The outside check's `slow_refill` failed likewise. Our first guesses, the links' heads and pulses, changed nothing.

**The causes.** We counted bytes by protocol with nftables, and by connection with `ss`. Four kinds of traffic were sent at a fixed rate, whatever the link could carry. Blocks take 400 ms in the script.

| traffic | it offered | change | the script, with this and those above |
|---|---|---|---|
| Probes and echoes, now of all five replicas | 8 Mbit/s, and got three quarters of the link | They back off. | The gate stayed shut. |
| Reports, 40 a second from each, in four copies | about 1.7 Mbit/s | An unchanged statement is repeated twice a second. Held time is told in whole milliseconds, so that idle reports are equal. | The gate stayed shut. |
| The roster in each of Raft's letters | about 260 kbit/s behind a shut gate | A stream leaves out an unchanged roster. | The gate opened, but it did not serve. |
| Heads of 1.7 KB to a seat, which dialled four times as they came late | up to 680 kbit/s | An empty head repeats the last. The probes also rise more slowly after a rise has failed. | Sound after 30 s, and no query of 40 failed. |

Each row is one run on crowded cores. The link is again 89% full, so there is little slack. `slow_refill` passed too, in 86 s of its 100. It drew 1 Mbit/s and 20 ms, where the failed run had 2 Mbit/s and 100 ms.

**Backing off** replaces the rests of [bug 680](bug-680-rested-peers-stopped-the-ticks.md). It begins only for a peer that counts as lost already, so it never stops a clock that runs.
It first took a path's length from the last 6 s of probes. A standing queue then passed for length, and the probes still took 460 kbit/s. That length is now kept for a minute.

**What it cost.** After a flood of over 1.5 s, a replica's rounds count again after about 8.5 s, and not 6. After pulses that each catch the probes rising it can be 21 s, which makes bug 75 cheaper for whoever floods three replicas at once.

| test | change |
|---|---|
| `TestAWipedReplicaBehindALinkOfOneMegabitIsSoonSound` | It is no longer marked. Its script is unchanged. |
| `TestFollowersOnThinLinksAreSparedAndCostNoTick` | Its limits in bits are unchanged, but each flow has an eighth of its link, since there are now eight. **That is less strict:** one flow that overfills a link by 2% is not backed off, since it loses too few to count as lost. [Bug 1141](bug-1140-short-bursts-kept-the-probes-down.md) undid that. |
| `TestAFollowerThatWaitsForAProcessorDoesNotSeemCrowded` | Its heir is `TestProbesDoNotBackOffFromAPeerThatWaitsForAProcessor`, with the same times. |
