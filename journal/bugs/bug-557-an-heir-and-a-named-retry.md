# Bug 557: an heir deleted the order that a retry with `--orders-dir` needed

**How it showed.** A tester of the clients found it, on real processes, in 9 rounds of 9, by attacking the second fix of [bug 534](bug-534-a-named-directory-that-had-gone.md). An order's directory was deleted, and an heir took the order up. A retry that named the old directory was refused, the heir ended, and the next retry paid again. One that named the directory through a link was not even refused.

**The cause, the fix and the cost** are those of [bug 555](bug-555-advice-to-name-another-directory.md). The retry's claim was named after its directory, so the heir did not see it. The heir's extra trace was named after one spelling of the path.

**The test,** `TestAnHeirKeepsTheOrderForARetryThatNamedItsLastDirectory`, failed in both forms before the fix.
