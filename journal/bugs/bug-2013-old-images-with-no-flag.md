# Bug 2013: after old images were put back with no flag, a stolen key could agree at once

**Found by** the design review, by reading.

**Seen.** In a simulated cluster whose replicas all restarted, agreements went on at once. Had their disks been old, a playing key that was since replaced would have been among the signers.

**Cause.** Only `--restored` or a recovery made the ledger wait a window, and a replica cannot tell that its disk is old.

**Fix.** Every outage of a majority counts. A gate that opens with under a majority running goes on in the next run of 1,024 terms. A leader whose term is in another run than the last block's treats that as it does a recovery.
The review proposed to report it through the hearing. That is held in memory, and the term is stored, so it reaches a leader that never restarted, and outlasts a second outage. No era begins, so receipts stay good.

**Cost.** After each such outage, payouts take a window and not seconds, for one window. An era now has room for 16,384 outages.
Images that include memory pass no gate, and are not seen. `TestAColdGoalHasTheHighestTermOfAnyPeerAndOnlyItsSourceIsHeard` now gives its peer a term above the next run.

**Test.** `TestAfterARestoreNothingIsConfirmedEarlyForAWindow`, in the case "nobody says so".
