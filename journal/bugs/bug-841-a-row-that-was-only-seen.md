# Bug 841: a machine that had found a row saved paid it again later

**Seen.** Two machines run one file. The second finds the row saved, and exits 0. Once the ledger has forgotten the row, that machine pays it again. It also paid a row that it had refused as changed.
A standby that runs a growing file each day would pay every row twice, a retention later.

**Cause.** A payout stored only the rows that it sent. A single named command already stored what it found.

**Fix.** A payout also stores each reference that the ledger has and the machine did not know. The file is named after the earliest block of those moves. With the present height, a row could be paid between its being forgotten and that height's turn.

**What is left.** A machine that never ran the file cannot know, as under [bug 820](bug-820-a-shorter-memory-paid-a-retry.md).

**Test.** `TestAMachineThatKnewOfARowDoesNotPayItOnceItIsForgotten` paid both rows again before, on a chain that prunes.
