# Bug 670: ticks stop beside four sound replicas

This was closed when [the relays went](../deleting-the-relays.md#the-bugs), which names its test. The rest tells how it stood before.

**How it showed.** Seed 11 of [the search](../simulated-clusters.md) broke the rule `no_ticks`. One follower was wiped, and the next four blocks were no ticks, though the leader and three followers were sound. No money was at risk.

**The cause,** as read from the logs and the code. Two other followers had each seen a tunnel fail about ten seconds before, under faults that had since ended. A follower's failure counts for the rest of its term, or ten minutes, and it does not vouch meanwhile.
With the third follower down, the leader had no majority that vouched for relays. It then makes no tick until that follower is back, or it has handed over.

**The fix.** There is none for the relays. With the option `hearing` no follower vouches, so this cause goes when they do.

**The test.** `TestFailuresThatHaveEndedStopNoTickWhenAThirdFollowerDies` is marked as expected to fail. The search met it once in about 75 runs. A seed does not fix Go's scheduler, so the search is in `.ci/long` alone, where nothing is excused.
