# Bug 481: the retry of a command that was refused for a copy's order paid again

**How it showed.** A tester who tried to break the fix of [bug 442](bug-442-two-directories-of-one-key-overlapped.md) found it, on real processes, in 4 rounds of 4. Two copies of a key each had a directory of orders. While one command was under way, an equal one with the other copy was refused. The first succeeded. The second was run again, and paid.

**The cause.** The second command was known to the first only by a lock, which ended with it. Within a party the minutes record that the newest member failed, but nothing did so across directories. So the first deleted its order and its trace.

**The fix** (`internal/ui/wallet/claims.go`). Each plain command leaves an empty file beside the signposts, its claim, from before its first call until its caller has been told. An order stays while a newer command has a claim, however that one ended.
The four rules that the wallet keeps are now at the top of `once.go`.

**The tests** are `TestTheRetryOfACommandThatWasRefusedForACopysOrderDoesNotPayAgain`, `TestAnOrderStaysForACommandInAnotherDirectoryThatWasKilled` and `TestTheRetryOfACommandThatWasRefusedForALostOrderDoesNotPayAgain`.

**What it cost.** Each plain command makes, renames and deletes one more file, with no sync. One that fails leaves that file until an equal one runs.
The retry is refused until the order has been reported from its own directory, as the error says. If there is no retry, the next equal command there is taken for it, as within a party.

**What we tried that failed.** A command with `--anew` whose order had been deleted first heeded every newer claim. On real processes it then kept its trace for a command that had an order of its own, and a third payment was swallowed (`TestALostOrderIsNotKeptForACommandThatHasItsOwn`).
