# Bug 535: tests shared an authority, and one stopped another's replica

**How it showed.** CI found it. `TestAFollowerThatIsBehindStillRelays` hung, since one of its replicas stopped as it started, and said that its key had been replaced. That test replaces no key.

**The cause** was in the tests. The replica had taken in a whole roster of other keys, all signed by the one authority that every cluster of the package had. We infer that another test's replica called a port which had passed to this one.

**The fix.** Each test's cluster has an authority of its own, as [the runbook](../../docs/runbook.md) demands of real chains.

**The test.** It has none of its own, since it showed once, by chance.

**What it cost.** Nothing.

In the same run `TestAFollowerThatWasOnlyToldOfItsLeaderPassesThatOnAndCarriesDetours` hung. The lead had moved, and left the seat three links from it, which [no detour spans](bug-477-a-follower-that-nobody-told.md). Its one link to the leader now follows the lead.
