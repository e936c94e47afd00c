# Bug 530: the retry of a refused command paid again, if that command had begun first

**How it showed.** A tester who tried to break the fix of [bug 481](bug-481-a-refusal-that-nothing-records.md) found it, on real processes, in 4 rounds of 4. Two copies of a key each had a directory of orders. One command began, and an equal one overtook it and made the order. The first was refused, the second succeeded, and the first one's retry paid. So did that of a new copy which had lost the race for the signpost.

**The cause.** The newer command was taken for the retry of the older, and replaced its claim. But the older failed afterwards, and because of the newer. In one party it would have succeeded.

**The fix** (`giveWay` in `internal/ui/wallet/claims.go`). A command that is refused for another's sake makes a new claim before its notice ends, and so counts as the newest.

**The tests** are `TestTheRetryOfARefusedCommandDoesNotPayAgainThoughItBeganFirst` and `TestTheRetryOfAJobThatLostTheSignpostDoesNotPayAgainThoughItBeganFirst`.

**What it cost.** If the newer command really was the retry, the order stays all the same, and the next equal command reports it or is refused for it.

**What it leaves as it was.** An older command that is killed, or fails for a reason of its own, is still taken to have been retried by the newer, as within a party.
And on a busy machine one of two commands that are started together may end before the other has finished loading. They do not overlap then, and make two payments. Only `--reference` tells such commands apart from two that are meant.
