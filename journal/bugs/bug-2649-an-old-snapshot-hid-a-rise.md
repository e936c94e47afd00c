# Bug 2649: an earlier release's snapshot hid a rise of the fee

**Found by** a reading of the code, as a lead.

**How it showed.** `3fddd8af` raised the fee, took a snapshot and was upgraded. An order from before the rise was then saved under the new fee.

**Cause.** Only this release's snapshots name the block of a rise.

**Fix.** A snapshot has all terms, and the block in which each unrecorded epoch opened. Loading works the rise out from those.

**Cost.** After an upgrade within one lifetime of a rise, the next snapshot can have section 8. `3fddd8af` exits on that, so going back fails, as a tester showed. [Bug 2650](bug-2650-a-record-hides-a-rise.md) is what is left.

**Test.** `TestARiseOfTheFeeIsKnownThoughAnEarlierReleaseWroteTheSnapshot` failed before. On real processes the order is now refused as `fee_raised`.
