# Bug 532: a command with `--orders-dir` deleted an order that a refused one needed

**How it showed.** The author of the fix of [bug 531](bug-531-a-retry-that-named-the-directory.md) saw it by reading, and a test on real processes showed it. A command with `--orders-dir` had joined a plain one's order. A third, with a copy of the key, was refused for that order. The one with `--orders-dir` ended last and deleted it, and the third one's retry paid.

**The cause and the fix** are those of bug 531. The command saw no plain command's claim or notice. It now heeds both, if the order is a plain command's.

**The test** is `TestACommandThatNamesTheOrdersDirectoryKeepsTheOrderForOneThatIsRefused`.

**What it cost.** If the refused command is not run again, the next equal one is taken for its retry, as after bug 481.
