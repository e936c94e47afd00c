# Bug 494: an order was kept for a command that was exiting, and passed for the next payment

**How it showed.** The author of the fix of [bug 481](bug-481-a-refusal-that-nothing-records.md) found it, on real processes and crowded cores. Three equal commands began together, and all succeeded. In 2 of 144 rounds their order stayed, so the next payment was not made.

**The cause.** A command that succeeds exits at once, and left its locks to the system. That ends them one by one, and may end the turn first. The last member then saw the order in use, and left it to a command that had gone.

**The fix** (`letGo` in `internal/ui/wallet/once.go`). A command lets go of its order and its notice before it exits. It cost nothing.

**The test** is `TestTheLastOfAPartyKeepsNoOrderForAMemberThatIsExiting`.
