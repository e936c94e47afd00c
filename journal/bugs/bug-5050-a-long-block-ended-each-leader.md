# Bug 5050: a long block ended each leader in turn

**How it showed.** A model's test sent the longest valid moves behind a backlog of 1,532 pages. The leader exited with "the entry is too large", and so did the next two, until the ledger halted. A model's reading found the same sum.

**The cause.** Users could fill the log's 16 MiB but for 279 KB. Tallies, early pages and the appendix then came on top, and the replica took the log's refusal as fatal. `FitsLog` took a move for 101 bytes, and the longest has 226.

**The fix.** [One budget](../a-blocks-budget.md), on which every entry draws. A leader whose block is refused builds a smaller one, and no error of a term ends the replica.

**Other exits.** A model read the tasks whose error ends a replica, the main loops of the validator and the watcher, and the explicit panics, and found no other that an input reaches.
By arithmetic a stored block has about 40 MB at most with its outcome, and the archive and the clients take 64 MiB.

**The tests.** `TestABlockOfTheLongestMovesFitsTheLogWithAllItsVotesAndPages`, `TestALeaderWhoseBlockIsRefusedBuildsASmallerOne` and `TestEverySlotOfANewChainHoldsTheLongestMove`.
With blocks of 8 s and of 2 s, the traffic that had shown the bug filled a block of five real replicas to 16,491,345 bytes, with 43,755 entries. All went on.

**The cost.** A new chain may have at most 60,524 slots. With a small `lane_bytes` it could have had up to 134,000.
