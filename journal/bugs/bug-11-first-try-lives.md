# Bug 11: a command paid again while its first try lived

**How it showed.** `timeout` ended the shell around a payment, as it would end `ssh`, and the script tried again. The recipient had $20 for $10.

**The cause.** Two equal commands at once were taken to be two payments, on purpose. Their arguments cannot tell a retry from a second payment.

**The fix.** Equal commands that overlap form a party, with one order (`internal/ui/wallet/party.go`). Each joins before it makes any call, and says so. The order is deleted only by the last to leave,
and only if the newest has reported it. A command whose parent process has ended does not count as having reported anything. `--anew` asks for a second payment.

**The test.** `TestAScriptThatRetriesWhileItsFirstTryLivesPaysOnce`, `TestEqualCommandsThatOverlapMakeOneMove`, `TestAFirstTryThatEndsLeavesItsOrderToTheRetry` and `TestACommandWhoseCallerHasGoneLeavesItsOrder`.
One older test asserted the bug, and [was replaced](../changed-tests.md).

**What it cost.** A script that makes equal payments side by side must pass `--anew`, and two such commands that overlap are two payments. When in doubt the order is kept, so an equal command may report an old move, in so many words, where a new one was meant.
A command sees that its caller has gone only if its parent ends or its output is closed.

**What failed.** Sharing the lock on the order is not enough. A first try that is stuck before it has made its order would make one after the retry had finished, and one that finishes would delete the order under a retry that is then killed.

**The attack on the fix.** On real processes it broke in three ways, now fixed: bugs [106](bug-106-a-callers-caller-was-killed.md), [107](bug-107-background-payments-were-swallowed.md) and [109](bug-109-payments-asked-for-anew-were-lost.md). [Bug 108](bug-108-a-caller-that-leaves-no-trace.md) is open.
Sixteen scripts that ran 960 equal commands without `--anew` made 19 payments, and only 13 commands said nothing of another's order. By reading, each path that takes up an old order says so, but it exits 0, and beside `--json` it says so only on the standard error.
