# 5481: a watcher of `727021fe` refuses an upgraded ledger's message in JSON

**Found by** a model's test of the fix of bug 5013. It is open.

**How it shows.** With the replicas upgraded, the loop in [the page on moves](../../docs/api/moves.md) never ends. The old watcher says `unknown field "move"`. The commands and both clients are not affected.

**Cause.** A message now names its move. A node skips unknown fields in a binary request, and refuses them in JSON.

**Why it stays.** The old watcher cannot be changed, and a message has no field that it ignores. Leaving `move` out of the ledger's JSON would give every such caller bug 5013 back for good.
So the runbook has such a watcher upgraded before the replicas.

**Test.** `TestAWatcherOfTheLastReleaseTakesAnUpgradedLedgersMessage`, which is marked.
