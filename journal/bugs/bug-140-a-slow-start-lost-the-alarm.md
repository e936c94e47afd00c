# Bug 140: a disk that was slow or failed at a start lost the alarm

**How it showed.** In a test, while attacking the fixes of bugs [57](bug-57-an-alarm-was-cleared.md) and [120](bug-120-a-false-alarm-replaced-a-true-one.md). A lie had won, and the validator was restarted.
One listing or read took 3 s, or failed once. It said `ready` and `agrees` until its next start. If the holder of an old key raised a false alarm meanwhile, that overwrote the true one for good.

**The cause.** The alarm was read like the files that only save time, for which late or unreadable means empty.

**The fix** (`cache/note.go`). A note is read by its name, with no listing, for as long as that takes, and again each second after an error. Only "no such file" means empty. The defence does not wait for it.

**The test.** All eight cases of `TestTheAlarmOutlastsAFaultOfTheDiskAtTheStart` failed before the fix. It was not run on real processes.

**What it cost.** While the file cannot be read, a new alarm is shown and not saved. A failed read is logged, and one that hangs is not.

**What is left.** Until the read returns, the validator may say `ready`. A file with a damaged record loses the evidence from there on, with a warning in the log.

**The attack on the fix** was only read, and found no new way. A read that always fails, as from a bad sector, keeps every later alarm from being saved until someone removes the file.
