# Bug 441: a word that `kestrel found` replaced left no record

**How it showed.** A tester who tried to break the fix of [bug 293](bug-293-the-words-of-init.md) found it, on real processes. A chain was founded by the runbook, with `kestrel found`. Then each `founding/` was made again what `kestrel init` wrote, and the replicas started with no disks. The chain began again, and one move was saved in both histories.

**The cause.** Only spending a word from `init` left a record. Replacing one voided it by the stub alone, which the copy took away.

**The fix** (`internal/replica/foundingrecord.go`). Whatever replaces such a word records it, and keeps it beside the new one, as `replica-N.replaced`. The replica records it again when it spends the new word, since under systemd it sees none of the places that `kestrel found` does.

**The test** is `TestAWordFromInitIsSpentWithTheWordThatReplacedIt`. The unit was not run under systemd.

**What it cost.** There is one more small file. Once `kestrel found` has run in one copy of what `init` wrote, the other copies on that machine need it too.

**What it cannot do.** A word that `kestrel found` never saw, because it was deleted or not copied, has no record. It counts for one start on the machine where `init` ran, until that is booted or a week has passed.
