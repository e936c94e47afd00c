# Bug 2194: a script that polled a quiet account fell below the floor

**Found by** the tester of the clients, as a lead, and played by the tester of the record.

**Seen.** A script passed the cursor of its last line to `kestrel feed --json --after`. Once that was pruned, every run failed.

**Cause.** The command printed only events' cursors, and the page's only in a note.

**Fix.** With `--after`, JSON and CSV end with a line that has only a cursor, once the last one is half as old as the ledger's memory. A last line in every run would be simpler, but would break each script that takes no output for no news.

**Cost.** Such a run asks for the status too, and a script must pass over a line with no move.

**Test.** `TestAScriptGetsANewCursorBeforeItsOwnIsPruned`.
