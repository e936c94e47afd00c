# Bug 2580: a lower call can wait 38 blocks, where 29 were promised

**Found by** the tester of the operator's tools, who looked for each promise that [bug 2078](bug-2078-promises-were-dropped.md) had dropped. This one was still in no document.

**Cause.** The fix of [bug 2218](bug-2218-a-call-that-expired-kept-out-others.md). An hourly chain releases the largest call's steps in 29 blocks. Lower bids now get a quarter of them meanwhile, so it takes 38. A lower call that is too large for what small calls leave of that quarter waits as long.

**Still open.** Every step that goes to a lower call delays the highest, so the figure of 29 needs all of them saved. But then a call that is voided at the last moment, again and again, stops all others for nothing, which is bugs 2062 and 2218. That is worse, so their fix stays.
Saving the quarter for the second bidder only moves the trick down by one place. No withdrawal waits for any of this.
A tester objected that the quarter could be shared only after a call that was saved for has been voided. That has not been tried.

**Test.** `TestLowerCallsWaitBehindTheLargestForAtMost29Blocks` is marked. It fails outright beyond 38.
