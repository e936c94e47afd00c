# Bug 1061: a replica that has just started understates `reference_blocks` (open)

**How it showed.** [The outside check](outside-checks.md) with seed 1069 broke P67 in 3 answers of 9,688. All five replicas had lost their power. In their first 0.1 s of serving, two stated 100 blocks, where all kept 6,480,001.

**The cause.** A replica asks its peers what they keep, and holds the answers only in memory. Until two have answered it states the least that is sure, which is `move_lifetime`.
It still searches its whole retention, so nothing is paid twice. But a command that reads that figure may call an old retry doubtful, and exit 3, when it need not.

| option | verdict |
|---|---|
| Answer `unavailable` until a majority has spoken | A follower that reaches only the leader would then never give a status. |
| Keep the last figure on disk | It could be too long after the retentions have been shortened, which is the unsafe side. |
| Have the leader state it, as it does the rates | Likely right, and not built. A new leader must then hear a majority first. |

**The test** is `TestAStartDoesNotShortenTheStatedMemoryOfReferences`, which is marked.
