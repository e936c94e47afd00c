# Bug 1460: copies of one append filled a thin link

**How it showed.** `tools/peerfaults/thin-link` failed once, at a load average of 150. The wiped replica's gate opened, and it then stood at one height for 35 s. Other runs took 25 to 30 s.

**A wrong guess.** We suspected [bug 1320](bug-1320-a-start-passed-for-a-jam.md), whose fix restarts the probes at their full rate once more. So we counted the link's bytes in each second, by protocol.
Probes filled it for the first 7 s, and for 3 s when the cards were swapped. Both were over before the gate opened. For the next 14 s they had a fifth of the link, and TCP had the rest. We left them as they are.

**The cause.** `ss` showed that the leader's stream of entries had sent 253 KB, with more waiting, for a log of under 70 nearly empty blocks. Until a follower has accepted an append, Raft repeats it whenever that follower answers a heartbeat.
Heartbeats have their own stream, so they pass the copies and call for more. We emptied such appends only above 64 KiB, and this one was smaller, though it held all that the follower lacked.
Newer entries waited behind the copies, which also kept the link's queue so long that no read barrier passed in time. When the stream timed out, the next one began the same way.

We took those counts in a run that passed after 28 s. That the failures had the same cause is our inference.

**The fix.** Only the first probing append at a position carries over 512 bytes of entries. Larger repeats are emptied, and once one is accepted Raft sends the entries under its usual flow control.

| option | why not |
|---|---|
| Empty every probing append | Each election would take a round trip more. |
| Lower the 64 KiB to 512 bytes | So would one after which a follower lacks a block. |
| Empty every repeat | We built this first. A follower that had missed the first then got no entry until its disk answered, and `TestAFollowerThatIsStoringASnapshotVotesByAllThatItWillAcknowledge` failed. |

| by turns, at load averages of 80 to 310 | sound after, s |
|---|---|
| before | 27, 23, 20, 28; 28, 40, **not within 45** |
| with every repeat emptied, beside the first four | 18, 13, 18, 20 |
| **as chosen,** beside the last three | 18, 24, 19 |

The link is still 85 to 91% full afterwards, mostly with the links' statements and the streams' pulses, so there is little slack.

**The test** is `TestAFollowerIsSentWhatItLacksOnceThoughItAnswersManyHeartbeatsMeanwhile`. Before the fix, a follower that lacked 20 entries was sent 200 in ten ticks. The script is unchanged.
