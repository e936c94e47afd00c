# Bug 481: the retry of a command that was refused for a copy's order pays again

This bug is open, and breaks the promise that a command which is run again after an error never pays twice.

**How it showed.** A tester who tried to break the fix of [bug 442](bug-442-two-directories-of-one-key-overlapped.md) found it, on real processes, in 4 rounds of 4. Two copies of a key each had a directory of orders. While one command was under way, an equal one with the other copy was refused. The first succeeded. The second was run again, and paid.

**The cause,** by reading. The second command is known to the first only by a lock, which ends with it. Within a party the minutes record that the newest member failed, but nothing does so across directories. So the first deletes its order and its trace.

**The test** is `TestTheRetryOfACommandThatWasRefusedForACopysOrderDoesNotPayAgain`.

**What is left to try.** No fix has been tried. The refused command could leave a guest's file beside the order that `checkTraces` found, as a guest does for [bug 363](bug-363-two-parties-held-one-order.md), and the order would then stay. It must not come too late for a command that is just ending, nor keep the order once it has been reported. That would not cover a second command that is killed, or fails before it reads the traces. To remove the cause, keep the party's minutes beside the signposts, so that all of a user's equal commands are one party wherever their orders are.
