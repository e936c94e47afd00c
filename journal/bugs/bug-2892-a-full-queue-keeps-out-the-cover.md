# Bug 2892: a full queue keeps out the deposit that covers a shortfall

**Open. Found by** the tester of the core, twice on real processes. It breaks P127.

**How it showed.** An hourly chain under contract 0 had a shortfall, and no common steps left. One account queued 65,536 transfers that bid $1.01 each, and paid nothing.
The covering deposit timed out, even with `--max-tip=5`, and a withdrawal stayed unpaid for the 20 s that were watched. With half as many transfers it was saved at once.

**Cause.** The pool's `enter` makes no exception for the only cover, though [bug 2720](bug-2720-the-last-quarter-kept-out-the-cover.md)'s fix lets that pass the transfers in a block.

**Left to try.** Keep it a place in the queue. Nothing was tried, for lack of time.

**Test.** None. One that fills the pool from a single account did not show it.
