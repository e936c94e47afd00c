# Bug 1061: a replica that has just started understates `reference_blocks`

**How it showed.** [The outside check](../outside-checks.md) with seed 1069 broke P67 in 3 answers of 9,688. All five replicas had lost their power. In their first 0.1 s of serving, two stated 100 blocks, where all kept 6,480,001.

**The cause.** A replica asks its peers what they keep, and holds the answers only in memory. Until two have answered it states the least that is sure, which is `move_lifetime`.
It still searches its whole retention, so nothing is paid twice. But a command that reads that figure may call an old retry doubtful, and exit 3, when it need not.

| option | verdict |
|---|---|
| **Have `Status` wait until a majority has spoken** | Chosen. We had feared that a follower which reaches only the leader would never give a status. But such a follower never passes its boot gate, which calls its peers by the same path. |
| Have each peer pass on what a majority has told it | Built, and taken out when no test could get a follower to need it. |
| Keep the last figure on disk | It could be too long after the retentions have been shortened, which is the unsafe side. |
| Have the leader state it, as it does the rates | After a start the log has only an old figure, so each status would wait for a block. |

**The test** is `TestAStartDoesNotShortenTheStatedMemoryOfReferences`. It now requires `unavailable` while one peer has spoken, and the whole figure as soon as a second does.

**What it cost.** A replica that loses three peers in the round trip after its gate opens gives no status until one is back. With unequal retentions the figure is what the replicas heard so far make sure, and may still rise.
