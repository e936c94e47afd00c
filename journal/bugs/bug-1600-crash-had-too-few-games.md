# Bug 1600: `crash` no longer had 500 games running

**Seen.** `scenarios/crash.toml` failed its floor on the workload: `recovery_moves` was 275, and must be at least 500. Every promise held. `games_500` had fired with 141 nodes under dispute.

**Cause.** Since [the hearing](../hearing.md), a seat makes one claim in a round. The scenario's 32 liars need 16 rounds for their 500 claims, and each lie is refuted in six. So the first games were over before the last began.
No suite plays this scenario, and the others that wait for 500 games have more liars or no such floor.

| option | verdict |
|---|---|
| Lower the floor, or give the scenario more members | That changes a fault test, and leaves other people's files with a weaker attack than they ask for. |
| Have all `at_once` liars wait for their last claim | That would change the timing of nearly every scenario. |
| **Wait only where a `games_500` fault could not otherwise meet 500 games** | chosen; no scenario's file changes |

**The test** is `TestFewLiarsGatherTheirClaimsForAFaultThatAwaitsManyGames`.
