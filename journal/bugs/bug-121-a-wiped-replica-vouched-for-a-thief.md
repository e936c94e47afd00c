# Bug 121: a replica that did not serve took up an old key's word

**How it showed.** In a test, while attacking the fix of [bug 57](bug-57-an-alarm-was-cleared.md). A starting validator heard the holder of an old key, and an honest replica that had lost its disk, and so knew of no new key.
The thief's false alarm then stood for good. So did his denial of a true one.

**The cause.** A word counted until all who were believed at the time had been replaced. That included a replica which had said only that it did not serve.

**The fix.** Only a replica that has sent a head which serves is counted. Before it serves it has heard a majority, and so of the new key.

**The test.** `TestAReplicaThatDoesNotServeTakesUpNoOldKeysWord`. Both cases failed before the fix, and their controls passed. The wiped replica in it is a stand-in.

**What it cost.** Nothing.

**The attack on the fix.** A second reader found no way round it, by reading alone. One limit follows from the design: if every replica that vouched for an alarm gets a new key while the validator is stopped, the alarm is void at its next start.
