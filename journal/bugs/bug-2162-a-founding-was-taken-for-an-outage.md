# Bug 2162: a founding was taken for an outage

**Found by** the outside check, twice. The second time it spoilt the continuous control of seed 2027. The fix of bug 2013 made it, and no release had it.

**How it showed.** A new chain confirmed nothing early for a window, and blamed an outage.

**Cause.** Four gates opened and elected a leader while the fifth was gathering reports. It saw a log that had begun, and too few replicas running.

**A first fix failed.** It counted a log only once that held more than the first leader's empty entry. Three of 65 new chains, started side by side on crowded cores, still waited a window.

**Fix.** A replica whose log is empty, and was never lost, is still at the founding, and counts no outage. So an image from before its first start counts none either, which is the cost.

**Test.** `TestAGateThatIsLateAtTheFoundingSeesNoOutage`.
