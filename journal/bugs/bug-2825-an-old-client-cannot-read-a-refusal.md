# Bug 2825: an old client cannot read a new refusal

Overruled by [a later decision](../one-way-upgrades.md).

**Found by** the developer of [bug 2520](bug-2520-a-thief-followed-a-top-up.md). It is open.

**How it shows.** The command of 3fddd8af says that a top-up which was refused as `repair_due` may or may not be saved.

**Cause.** Its Go client fails at any reason that it does not know, so also at `fee_raised` and `escrow_short`.

| option | verdict |
|---|---|
| Answer all with an older reason | None says what the operator must do. After `busy`, clients send it again by themselves, which closes no empty epoch. |
| Answer only old clients so | No request names its release. |
| An older reason, with the true one in a new field | Not built. It changes the API and both clients. |

**Test.** `TestAnEarlierReleaseKnowsTheReasonThatRefusesATopUp` is marked.
