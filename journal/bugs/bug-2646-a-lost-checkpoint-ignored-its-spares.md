# Bug 2646: a provider with a damaged `checked-state` ignored its spares

**Found by** a reading of the code, as a lead.

**How it showed.** On a pruned chain the file was cut short. The provider bought nothing, and asked for `trust_up_to`.

**Cause.** Only a restore led to the spares. A lost file led to the genesis, which a pruned chain cannot be executed from.

**Fix.** A missing or damaged file leads to the newest spare, unless that rests on a state above `trust_up_to`.

**Cost.** A spare is not written in step with the check of histories. So that check still begins at the genesis, and on a pruned chain skips to the audit's cursor.

**Test.** `TestALostCheckpointCostsNoTrustWhileASpareIsSound` failed before. On real processes the provider is ready again within 12 s.
