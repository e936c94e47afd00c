# Bug 46: a test moved the main thread into another network

**How it showed.** On one or two cores, `TestAFloodThatReachesNoSocketStillStopsTheTicks` waited 30 s for a jam and failed, if
`TestHailsFromHostsThatDoNotExistHoldUpNoOther` had run before it. On one core that happened in three runs of three.

**The cause.** The earlier test locks its goroutine to a thread and gives that thread a new network namespace. Go ends such a thread with its
goroutine, but never ends the main thread. `/proc/self/net` describes the main thread, so the later test read the counters of an empty network.

**The fix.** Package `needs` keeps the main thread for the main goroutine, so no test that imports it can run there. Tests get their namespace from `needs.OwnNetwork`.
Neither test's limits changed. Under CI a missing privilege now fails the test, where it used to skip.

**The test.** `TestANetworkOfATestsOwnIsNeverThatOfTheProcess`. The two tests above now pass together on one core.

**What it cost.** Nothing.

**What failed.** The first form of the new test passed without the fix. It looked up the process's namespace only after its check for root had already moved it.
