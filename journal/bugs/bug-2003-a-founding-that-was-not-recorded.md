# Bug 2003: `found` exited 0 without recording the founding

**Found by** the tester of the operator's tools, with `found-unrecorded.sh`, and by the design review.

**Seen.** With the authority's record on a read-only disk, `found` warned and exited 0. It later founded the chain again on empty disks, and one order was paid in both histories.

**Cause.** It consented first, and a failure to record that was a warning. Any error in reading the record meant "never founded".

**Fix.** It records first, and signs nothing if it cannot write or read the record. The record names the boots that get the consent. A run that was cut short may be repeated while one of those still waits without a log, since no chain begins until all have one.

**Cost.** If all the replicas restart after a first try that failed, the next needs `--again`. `recover` still only warns, so that a read-only record cannot block a recovery.

**Test.** `TestNoChainIsFoundedUnlessThatIsRecorded`.
