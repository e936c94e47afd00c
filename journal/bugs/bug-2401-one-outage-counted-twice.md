# Bug 2401: after a power cut, the last replica stopped the ledger for 9 s

**Found by** the outside check, in the chains `continuous` and `upgraded` of seed 20270109. The fix of bug 2013 had made it.

**How it showed.** All five restarted, and three elected a leader in term 1,025. A moment later another gate opened, in term 2,048. That deposed the leader, and the next came after 8 to 9 s.

**Two causes.**

- A round's reports are from different moments. The late gate had most from before the others opened, and one from after the election. So it saw no running majority, and began a run after the best log's, which was the new one.
- Each failed election doubles the timeout, and they were counted as the difference of two terms. A jump of 1,023 gave the longest timeout at once.

**Fix.** A gate that begins a run says for which processes it did, as it does [for an era](bug-2340-one-restore-began-two-eras.md). No disk can be put back while those stay the same, so the others begin no second run. And the count of failed elections starts again with each run.

**Cost.** None.

**On real processes,** 7 of 70 power cuts began two runs before the fix, and none of 70 after it.

**Tests.** `TestOneOutageIsCountedOnce` and `TestAJumpOfTheTermDoesNotSlowTheElection` each fail without their part. The goal that `TestAColdGoalHasTheHighestTermOfAnyPeerAndOnlyItsSourceIsHeard` expects now names the processes too.
