# Bug 2565: a data race in the load generator

**Found by** a developer, who ran a new simulated drill under the race detector.

**Cause.** A sender wrote its request's starting time while a signer copied that request. The signer does not use that time, so no result was wrong.

**Fix.** The sender writes to a copy.

**Test.** `TestAGameEndsWithinItsWindowUnderAStarvedLeader` reported the race in two runs of two with `-race`, and no longer does.
