# Bug 2162: a founding was taken for an outage

**Found by** the outside check, twice. The second time it spoilt the continuous control of seed 2027. The fix of bug 2013 made it, and no release had it.

**How it showed.** A new chain confirmed nothing early for a window, and blamed an outage.

**Cause.** Four gates opened and elected a leader while the fifth was gathering reports. It saw a log that had begun, and too few replicas running.

**Fix.** A log counts only once it holds more than the first leader's empty entry. With very quick blocks the same race could still meet a block, and would cost that one window.

**Test.** `TestAGateThatIsLateAtTheFoundingSeesNoOutage`.
