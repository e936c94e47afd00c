# Bug 558: an order in a directory that was named did not refuse a plain retry

**How it showed.** A tester of the clients suspected it, and a test on real processes showed it. A command with `--orders-dir` was killed once its order was saved. A retry without the flag paid again.

**The cause, the fix and the cost** are those of [bug 555](bug-555-advice-to-name-another-directory.md).

**The test,** `TestAnOrderInADirectoryThatWasNamedRefusesAPlainRetry`, failed before the fix. It also takes the directory away, and gives the trace the name that an earlier release would.
