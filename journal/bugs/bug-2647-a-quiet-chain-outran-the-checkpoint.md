# Bug 2647: a provider that was away across a quiet chain's record stopped buying

**Found by** a reading of the code, as a lead.

**How it showed.** A chain recorded nothing for longer than its retention. The provider was stopped until the next record, and then asked for `trust_up_to`.

**Cause.** It stored its state only at records. The replicas keep unrecorded epochs however old they are, and prune them all at the record. So epochs that it had executed long ago were gone, and its file lay before them.

**Fix.** It also stores any new state once two windows have passed since the last.

**Cost.** At most one more write of the state in 20 minutes, by default.

**Test.** `TestAStateIsStoredThoughNoRecordFollowsIt` failed before. On real processes the provider is ready again within 12 s.
