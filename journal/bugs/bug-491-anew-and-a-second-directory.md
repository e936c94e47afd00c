# Bug 491: a plain command in another directory paid beside one with `--anew`

**How it showed.** The author of the fix of [bug 481](bug-481-a-refusal-that-nothing-records.md) saw it by reading, and a test on real processes then showed it. A command with `--anew` had sent its order, and its plain retry began with a copy of the key that had its own directory. The first ended, and the retry paid too.

**The cause.** Only a reservation keeps such an order. That was made only behind a signpost, by a new copy of the key, and it ended with its process.

**The fix** (`internal/ui/wallet/outsiders.go`). A plain command that has no order to join in its own directory reserves one wherever its payment's traces lead. It also leaves a guest's file there, which outlasts it.

**The tests** are `TestAPlainCommandInAnotherDirectoryDoesNotPayBesideOneWithAnew` and `TestAnOrderStaysForACommandInAnotherDirectoryThatWasKilled`.

**What it cost.** Each plain command lists the key's traces once more. The retry is refused, and told where the order is.
