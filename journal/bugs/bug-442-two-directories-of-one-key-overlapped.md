# Bug 442: equal commands that overlapped paid twice if their key had two directories

**How it showed.** The author of the fix of [bug 364](bug-364-a-retry-beside-another-keys-orders.md) saw it by reading, and a test on real processes then showed it. Two copies of a key each had a directory of orders. One command was held up while an equal one paid and ended, and then it paid too.

**The cause.** Such commands met only in their traces, and a command has no trace until it has an order.

**The fix** (`internal/ui/wallet/outsiders.go`). The lock of [bug 362](bug-362-a-call-before-the-party.md) is now held by each plain command, from before its first call until it ends, and names the chain once that is known. The quicker command sees it, and leaves its order and its trace. So the slower is refused, and told where the order is.

**The test** is `TestCommandsThatOverlapWithTwoDirectoriesOfOneKeyPayOnce`.

**What it cost.** The order stays until a command reports it once more, as after any overlap in which the last command failed. Commands of different users, or with a named `--orders-dir`, are still kept apart.
