# Bug 1362: a file of results paid a row again

**Seen.** A row had the reference `invoice 7; -10%`. `kestrel payout rows.results.csv` paid it a second time, and exited 0. A results file has the columns of a payout, so a loop over `*.csv` would do that.

**Cause.** The results [put an apostrophe](bug-844-a-formula-after-a-semicolon.md) after the semicolon, which makes another reference. The reader refused that mark only at the start of a cell.

**Fix.** It refuses the mark wherever the writer puts one, by the same expression. Dropping the mark would be a guess, since it may belong to the reference.

**Test.** `TestAFileOfResultsPaysNoRowAgain` paid twice before, on real processes.
