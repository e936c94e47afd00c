# Bug 2193: a bad tag passed a payout's check

**Found by** the tester of the clients and connectors, as a lead, which the tester who checked the record then ran.

**How it showed.** `CheckPayout` passed a row whose tag had a space. `Payout` then failed when it came to sign that row's batch, whatever the other batches had sent.

**Cause.** Only signing checked tags.

**Fix.** Both calls check every row's tag first, and name the row.

**Test.** `TestAPayoutWithABadRowSendsNothing` failed before.
