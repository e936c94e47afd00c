# Bug 531: a retry with `--orders-dir` left the order, which passed for the next payment

**How it showed.** A tester who tried to break the fix of [bug 481](bug-481-a-refusal-that-nothing-records.md) found it, on real processes, in 4 rounds of 4. A command was refused for a copy's order, and was run again with `--orders-dir`, as the error advises. It succeeded, and then so did the order's own command. The next equal command made no payment.

**The cause.** Claims are named after the payment, and a directory that is named has payments of its own. So the retry did not replace the refused command's claim, and the order stayed for that.

**The fix** (`borrows` in `internal/ui/wallet/claims.go`). A command that names its directory, and holds an order that has a plain command's trace, counts plain commands as its equals. Once it has reported the move, it removes the claims that they made before it began.

**The test** is `TestARetryThatNamesTheOrdersDirectoryLeavesNoOrderForTheNextPayment`.

**What it cost.** A command with `--orders-dir` looks for one more file as it ends.

**Since then,** the fix of [bug 555](bug-555-advice-to-name-another-directory.md) has removed the cause, and this fix's code with it. The tests remain.
