# Bug 445: a trace stayed in one home when a command with another deleted the order

**How it showed.** A tester who tried to break the fix of [bug 159](bug-159-older-orders-in-the-same-place.md) found it, on real processes. Two equal commands with one `--orders-dir` and two homes overlapped, and both succeeded. The home of the first to end was refused that payment from then on.

**The cause.** Each left a trace in its own home, and the last wiped only its own.

**The fix** (`internal/ui/wallet/once.go`). A party's minutes list its members' homes, and the last member wipes the order's traces in all of them.

**The test** is `TestCommandsWithTwoHomesThatShareAnOrderLeaveNoTrace`.

**What it cost.** The minutes have one more field, which an earlier release drops.

**What it cannot do.** A home that the last member cannot reach, as in another container, keeps its trace. So does one whose command had ended before the last one's party began. That payment is then refused, and the error names the file to delete.
This is the rule for traces, and no wrong answer. That home cannot know whether its own caller heard, so its next command may be a retry, and to pay would be the guess of [bug 108](bug-108-a-caller-that-leaves-no-trace.md). [The guide](../../docs/api/pay-once.md) says so.
