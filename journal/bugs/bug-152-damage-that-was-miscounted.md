# Bug 152: damage went uncounted, or was counted twice

**How it showed.** Under the race detector, `TestRotInARunningLeaderIsFoundAndMended` failed now and then. Once it waited in vain for its fifth piece of damage.
Once, in CI, it failed after 18 s. That message was cut off, but the time fits its last assertion, that a restart finds no damage.

**The cause.** The count, from which an operator learns that a disk is failing, depended on who met the damage first.

- A new index is built from the stored blocks. A block that failed its digest then was fetched from a peer, and never counted.
- A damaged snapshot could be written over before the scrubber had read it.
- A snapshot that the scrubber had counted stayed on the disk until the next block had passed. A restart before that counted it again.
- A damaged log was counted before it had been durably moved aside, with the same result.

No answer was wrong, and all the damage was mended.

**The fix.** Building an index counts a block that fails its digest. A snapshot is checked before it is replaced, and one that fails its digest is deleted at once. A log is counted once its move would outlast a power cut.

**The tests.** `TestADamagedBlockIsCountedThoughANewIndexMeetsItFirst`, `TestADamagedSnapshotIsCountedThoughItIsReplacedBeforeTheNextScrub` and `TestASnapshotThatWasFoundDamagedIsNotCountedAgainAfterAPowerCut` each failed before the fix.
The log's part was found by reading. `TestALogThatWasCountedAsDamagedIsNotCountedAgainAfterAPowerCut` came later, cuts the power before each call to the disk, and fails if that part is undone. The test that first showed the bug is unchanged.

**What it cost.** Saving a snapshot reads one more, in the background. The scrubber already reads both in every round.

**The attack on the fix.** It was only read, for a way to delete a good snapshot or to count nothing, and none was found. A second reader looked for a snapshot that is saved while another is imported or checked, and found none either.
