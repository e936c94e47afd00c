# Bug 443: two jobs that each unpacked the key overlapped, and both paid

**How it showed.** A tester who tried to break the fixes of bugs 361 and 362 found it, on real processes. One job was held up in a call, while an equal one paid and deleted its directory. Then the first paid too.

**The cause.** With no signpost, or one that led nowhere, a command had a party in its own directory, which nobody could find until one call later.

**The fix** is the lock of [bug 442](bug-442-two-directories-of-one-key-overlapped.md), which lasts as long as the command. A key's first command makes the directory that it is taken on.

**The test** is `TestJobsThatOverlapAndDeleteTheirKeysPayOnceAndRefuseNoLaterOne`.

**What it cost.** By itself it would have made [bug 444](bug-444-an-order-left-in-a-directory-that-was-deleted.md) more common.

**On real processes** none of 11 rounds in which one job ran within the other then paid twice, where all 13 had. Jobs that start 0.2 s apart on crowded cores still paid twice in 7 of 108 rounds. In the three that we timed, the second had yet to take its lock when the first looked for the last time.

**That is a case of [bug 108](bug-108-a-caller-that-leaves-no-trace.md).** A command that has yet to take its lock cannot be told from one that is started just after the first has succeeded, and that one must pay. An earlier lock would only move the line, since a job may be held up before its program starts.
Only `--reference` says that the two are one payment. We later timed 89 rounds of plain jobs from the lock onwards, and none that overlapped by that measure paid twice.
