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

**Validators follow outcomes, not moves.** A validator follows the game in a copy of its own, called a mirror. We first meant every mirror to hold the published spans, up
to 78 MB, and so the leader to send each full block of 7.6 MB to each of 200 seats: 1.5 GB a block. But a mirror
never needs a span that has not become a node. So a block's outcome lists the claims, bisections and proofs that it
made, at 113 bytes a bisection (since cut to 65), and seats are sent the header and the outcome alone. The header commits to the outcome,
so nothing is taken on trust that was not before. A mirror holds no spans, and neither does the graph that a restarted
validator fetches.

**The width is the ledger's rule, not the game's.** The game takes any power of two of spans. That keeps it short, and
lets its tests make each bisection by hand. The ledger takes exactly one width at each height, because narrower moves
would be more moves than the bound counts. One formula gives the width from the height alone, so no list of legal
heights is needed: a node between two such heights is never due, since it is bisected as soon as it has a rival.

**A claim publishes its halves even with `split_levels = 1`.** Plain bisection is then 33 moves rather than 34. The
alternative was a special case in the ledger, the strategy and the checker.

**Nothing is sent in advance, and nothing is answered in the block that makes it.** Answers in advance
([advance.md](old/advance.md)) cannot guess among 128 children. The validator also used to answer, in one block, a whole chain
of nodes whose rivals existed already. That saved up to 33 blocks after a crash and now saves at most 5, and only
against liars who choose to play each other first, which the worst attack does not. Pages sent before the confirmation
([payouts.md](old/payouts.md)) went too. With all three gone, what the validator owes is a list of the due nodes
(`strategy.Agenda`), and the simulator plays that same code. One late lie costs 4 blocks
(`go test ./internal/lab/sim -run Elimination -v`).

## How wide, and whether full blocks should tick

Both were measured on `flood.toml` and `worst.toml` at full size, with a `[chain]` table that sets `split_levels`, or
`ticking_full_blocks` at commit `68ee0a5`, which lets a game's first 56 full blocks count as ticks. Each figure is one run on an
8-core AMD EPYC virtual machine. The row for seven levels is from `1757da9`; the others are from before the seats had a port of
their own, which does not change what a block holds.

| | moves on a path | flood: wait | best lie | full blocks | honest moves | worst: wait | best lie | full blocks | highest total that a lie can reach |
|---|---|---|---|---|---|---|---|---|---|
| 1 level | 33 | 379 | 107 | 77 | 52,226 | 681 | 209 | 139 | 276 |
| 4 levels | 9 | 321 | 110 | 19 | 13,981 | 561 | 208 | 44 | 228 |
| **7 levels** | 6 | 314 | 112 | 12 | 9,537 | 548 | 210 | 32 | 222 |
| 7 levels, 56 full blocks tick | 6 | 302 | 114 | | 9,537 | 516 | 210 | | 278 |

Four levels get nine tenths of the gain, with moves of 600 bytes in place of 4,200. Seven still win on both the wait and the
bound, and the blocks stayed within 3 seconds of each other, so seven it is. A chain whose links are thin could choose four.

Ticking full blocks shorten these two waits by 4% and 6%, and the best lie hardly moves. That is better than we had
guessed, but only because neither attack aims at the rule: their full blocks do not fall while an honest move is kept out.
An attack that does can give a lie 56 more ticks, which leaves a margin of 22 where there is now one of 78, and those ticks are
lost to the true claim, so the wait comes back. We did not build that attack. The promise is what counts, and
it would be weaker, so the rule was taken out again in `9deab98`.
