# Bug 536: a host was turned away for being dearer than itself

**How it showed.** CI found it. Under the race detector, `TestADiskThatHangsLeavesThePortOpen` had its call to `/healthz` reset. One host had thousands of calls waiting on a disk that hung, and no other host was calling.

**The cause.** A swamped port turns away a host that has cost more than the cheapest caller who waits. It read that caller's rank, which was brought up to date only when a turn was given out.
While the disk hung, that was ten times a second. If the host's cost grew by a tenth in between, it was judged dearer than its own waiting calls, and turned away with places free.
With three copies of the test on four cores, a build that logged each refusal showed this in 9 runs of 42. The test fails only if the refusal happens to strike one of its own checks.

**The fix.** The head of the queue is ranked afresh before anyone is judged by it (`rerank`, in `internal/sys/daemon/turns.go`).

**The test.** `TestTheOnlyHostThatWaitsIsNeverTurnedAwayForItsCost` failed before the fix. The test that first showed it is unchanged.

**What it cost.** Nothing that we could measure. In the 30 simulated floods of `draws_test.go`, the user waits exactly as long as before.
