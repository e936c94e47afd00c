# Bug 441: a word that `kestrel found` replaced left no record

**How it showed.** A tester who tried to break the fix of [bug 293](bug-293-the-words-of-init.md) found it, on real processes. A chain was founded by the runbook, with `kestrel found`. Then each `founding/` was made again what `kestrel init` wrote, and the replicas started with no disks. The chain began again, and one move was saved in both histories.

**The cause.** Only spending a word from `init` left a record. Replacing one voided it by the stub alone, which the copy took away.

**The fix** (`internal/replica/foundingrecord.go`). Whatever replaces such a word records it, and keeps it beside the new one, as `replica-N.replaced`. The replica records it again when it spends the new word, since under systemd it sees none of the places that `kestrel found` does.

**The test** is `TestAWordFromInitIsSpentWithTheWordThatReplacedIt`. The unit was not run under systemd.

**What it cost.** There is one more small file. Once `kestrel found` has run in one copy of what `init` wrote, the other copies on that machine need it too.

**A second form.** The fix's author saw, by reading, that a word which `kestrel found` never saw, because it was deleted or not copied, still had no record.
So a replica that spends a word from `kestrel found` now also leaves a record that is named after the chain and its own key, and that voids any word that `init` gave it. The test is `TestAWordFromInitIsSpentThoughFoundNeverSawIt`.

**What is still open.** If the chain was founded on other machines, the one where `init` ran has no record. Nor has one whose replica could not leave its record where the next can see it. Such a word counts for one start there, until that machine is booted or a week has passed.
No record can mend that: all that such a replica can read is as it would be at the first start of a trial, which must work. Only giving up the words of `init` would, and then every trial would need `kestrel found`.
`TestAWordFromInitIsSpentThoughTheChainWasFoundedElsewhere` is expected to fail.

**Closed by giving up the words.** A real chain is founded only by [a live call](../live-consent.md), so nothing that `init` wrote can found it, on any machine. `TestEmptyDisksTakeOnlyANewConsentOfTheAuthority` and
`TestARealChainIsFoundedOnceAndRestoredByItsAuthority` take the marked test's place. The argument above still holds for a declared trial, which must start by itself: copies of all its first data directories begin it again.
