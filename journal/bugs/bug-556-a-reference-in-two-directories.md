# Bug 556: one reference made a move for each directory that was named

**How it showed.** A tester of the clients found it, on real processes, in 4 rounds of 4. A command with `--reference` was refused for a copy's order. Its retry named the directory that held that order's file, and paid again.

**The cause** is that of [bug 555](bug-555-advice-to-name-another-directory.md). The error also gave only the order's path, which for a reference is two levels below the directory to name.

**The fix** is that of bug 555, so any other directory is refused. The error gives the flag's value in full.

**The test,** `TestAReferenceMakesOneMoveWhateverDirectoryIsNamed`, failed before the fix.

**What it cost.** One user cannot give one text to two payments of a key by naming two directories.
