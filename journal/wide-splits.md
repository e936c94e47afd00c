# Wide splits

**The problem.** Liars lengthen the wait by filling blocks, since a full block is not a tick. With plain bisection
a path is 34 moves, and 2,400 lies filled 84 blocks. Nearly every one of those moves carried two hashes, 146 bytes,
in a slot that holds 5,400. The bound on the wait counted 185 such blocks.

**The rule.** A claim or a split publishes the spans up to seven levels below its node, and the ledger bisects every
rivaled node whose halves it holds ([protocol.md](../docs/protocol.md#the-game)). A path is 6 moves. The graph is
the same tree of halves as before, so the code for timers, merging and elimination did not change.

## Decisions on the way

**Where the published spans live.** Each node holds the part of its parent's list that lies below it, as a slice of the
move's own list. A bisection folds the two halves of that slice again, about 250 hashes for a whole path. Keeping the
folded levels would have doubled the memory to save microseconds. Nothing is ever removed from a node, so undoing a draft
is still only forgetting the newest nodes. A table from span to halves would be smaller, and is unsafe:
`TestPublishedSpansAreNeverLookedUpBySpan` plants false halves for a true span.

**Validators follow outcomes, not moves.** The plan was for every mirror of the game to hold the published spans, up
to 78 MB, and so for the leader to send each full block of 7.6 MB to each of 200 seats: 1.5 GB a block. But a mirror
never needs a span that has not become a node. So a block's outcome lists the claims, bisections and proofs that it
made, at 113 bytes a bisection, and seats are sent the header and the outcome alone. The header commits to the outcome,
so nothing is taken on trust that was not before. A mirror holds no spans, and neither does the graph that a restarted
validator fetches.

**The width is the ledger's rule, not the game's.** The game takes any power of two of spans. That keeps it short, and
lets its tests make each bisection by hand. The ledger takes exactly one width at each height, because narrower moves
would be more moves than the bound counts. One formula gives the width from the height alone, so no list of legal
heights is needed: a node between two such heights is never due, since it is bisected as soon as it has a rival.

**A claim publishes its halves even with `split_levels = 1`.** Plain bisection is then 33 moves rather than 34. The
alternative was a special case in the ledger, the strategy and the checker.

**Nothing is sent in advance, and nothing is answered in the block that makes it.** Answers in advance
([advance.md](advance.md)) cannot guess among 128 children. The validator also used to answer, in one block, a whole chain
of nodes whose rivals existed already. That saved up to 33 blocks after a crash and now saves at most 5, and only
against liars who choose to play each other first, which the worst attack does not. Pages sent before the confirmation
([payouts.md](payouts.md)) went too. With all three gone, what the validator owes is a list of the due nodes
(`strategy.Agenda`), and the simulator plays that same code. One late lie costs 4 blocks
(`go test ./internal/sim -run Elimination -v`).
