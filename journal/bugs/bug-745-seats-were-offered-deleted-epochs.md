# Bug 745: seats were offered epochs that `keep_from` had deleted

**How it showed.** By reading, and then on a simulated cluster. A head tells a validator the oldest epoch that the replica keeps. That followed the retention alone.
A validator that was away asks for each epoch that it missed for as long as some replica offers it. So after an operator had set `keep_from`, its check of the past would never end.

**The fix.** Pruning and the head now go by one function. An epoch that `keep_from` cuts in two is not offered. One in a gap still is, since the gap may be filled, and it raises an alert meanwhile.

**The test** is `TestSeatsAreNotOfferedEpochsThatTheOperatorHasGivenUp`.
