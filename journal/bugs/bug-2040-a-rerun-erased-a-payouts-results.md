# Bug 2040: a rerun erased a payout's results

**Found by** the tester of the clients and connectors, and the design review.

**How it showed.** A rerun that reached no replica turned each `paid` into `unknown`. Once the ledger had forgotten a row, it became `refused`, which invites paying it again.

**Cause.** Each run wrote only what it had learnt itself, and "forgotten" had no value of its own.

**Fix.** A row of which a run learns nothing keeps the earlier file's result, if that has an id and is of the same reference, recipient, amount and tag. Otherwise a forgotten row is `forgotten`, and either way the run exits 3.
An earlier `paid` is not kept for a forgotten row that a restore undid. In Go, `Refused` is false for such a row, and `Forgotten` is true.
Leaving the whole file alone in an outage would have left results of rows that had since been changed.

[Bug 2235](bug-2235-a-payout-reported-results-that-were-no-longer-true.md) undid a part of this: a forgotten row is now always `forgotten`.

**What is left.** A run that reaches no replica cannot know of a restore, so it keeps a `paid` that one has undone, until the next run that does.

**Test.** `TestARerunThatLearnsNothingKeepsAPayoutsResults` failed before.

**TypeScript.** A forgotten row is `forgotten`, and is not sent. `onProgress` gets the results so far (`sdk/test/orders.test.js`).

**Measured cost** of this round's changes to `payout`, by their tester, on a crowded machine: 3,000 rows took 7 s against 2 s, and a rerun 2.6 to 5.5 s against 0.4 s.
