# Bug 2161: an outage was called a restore

**Found by** reading the fix of bug 2013, and then by the outside check. It was in no release.

**Seen.** After all five replicas lost their power, 949 answers said "The ledger has been restored".

**Cause.** That fix made every outage of a majority start the wait that had followed only a restore. The forecast kept its sentence.

**Fix.** The sentence names both causes.

**Test.** P77 of the outside check, "a restore is blamed only after one", failed before. A second rule holds the new sentence to a real outage.
