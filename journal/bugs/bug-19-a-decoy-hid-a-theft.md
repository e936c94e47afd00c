# Bug 19: beside a decoy, a validator said that all was well

**How it showed.** The validator's answers were lost, and the thief posted a decoy beside his lie, so that both totals stayed 0. One block before the theft it said `ready`, `agrees` and 300 ticks left. No alert fired.

**The cause.** Every warning rested on the best rival's total, which liars control.

**The fix.** A head gives the ticks that the seat's own claim has lost, which are the game's ticks less its total. No rival can ever have more, and no liar can hide them. `ticks_left` and the alerts follow from that.
A validator is not `ready`, and does not agree, while its claim has lost more ticks in a row than a whole path should cost. It reads all this from a head that shows its backing, since any other takes the true claim for a rival.
A watcher counts in the same way, and a provider stops buying by that count.

**The tests.** `TestItDoesNotSayThatAllIsWellWhileItsClaimIsKeptOut`, and `TestAValidatorWhoseClaimIsKeptOutShowsItInTime` on real processes, where `ticks_left` stayed at 60 and now falls to 16.
`TestItIsNotReadyWhileItsMovesAreKeptOut` and `TestAWatcherCountsTheTicksThatTheTrueClaimHasLost`.

**What it cost.** A head is 4 bytes longer. A validator that returns from a long cut is ready only once a tick has passed that its claim did not lose.

**What is left.** A watcher keeps no history, so it takes any claim that ends in the true state for the true one. That was bug 58, whose fix ends a provider's quotes in time.

**The attack on the fix.** `TestAWatcherCountsTheTicksThatTheTrueClaimHasLost` fails if a watcher counts only the rivals' totals, as it used to. A decoy that loses no tick still fools it, which is [bug 58](bug-58-a-decoy-keeps-a-provider-quoting.md).
