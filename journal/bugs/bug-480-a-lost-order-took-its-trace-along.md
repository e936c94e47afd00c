# Bug 480: jobs that overlapped both paid, if a third had deleted the first one's order

**How it showed.** A tester who tried to break the fix of [bug 443](bug-443-jobs-that-had-yet-to-place-a-signpost.md) found it, on real processes. A job followed the signpost into the directory of one that made another payment, and sent its order. That directory was then deleted. An equal job began before the first had ended, and paid too.

**The cause.** A command that found its order gone wiped the trace, and did not look for an equal command's lock.

**The fix** (`finish` in `internal/ui/wallet/once.go`). It looks, and leaves the trace. The order is then copied into it as for [bug 444](bug-444-an-order-left-in-a-directory-that-was-deleted.md), and the slower job reports it.

**The test** is `TestJobsThatOverlapPayOnceThoughAThirdDeletesTheirOrder`.

**What it cost.** If only the order has gone, and its directory has not, the payment is refused until the trace is deleted. If the slower job fails, the next equal command is taken for its retry.

**What was left.** A command whose order had gone wiped only the trace in its own home. That was [bug 493](bug-493-a-lost-order-and-two-homes.md), and is fixed.
