# Bug 47: some tests fail on crowded cores (open)

**How it showed.** Three things have been seen, and [the review of changed tests](changed-tests.md) records the first two.

- `TestUsersWithConnectionsOfTheirOwnAreSavedDuringAFlood` failed once, beside a drill and a search on eight cores. Every promise held, but one flood made 50 connections of the 100 required. Alone it made 1,583. It also misses that floor on fewer than eight cores.
- Two wallet tests failed at a load average of 130. The packages with timed tests have since run apart.
- `overload` stopped in one of its two [published runs](../docs/results.md), because its generator fell behind.

**The cause.** In the first and the last, the test's own load fell short. That this came of starvation is inferred. Nobody found why the wallet tests failed.

**The fix.** There is none, and no limit was changed. We did not run these again for this entry.

**The test.** There is no steady one. A test that is marked as expected to fail must fail every time, and none of these is known to.

A test of rot also failed now and then, for a reason in the system. That was [bug 152](bug-152-damage-that-was-miscounted.md).
