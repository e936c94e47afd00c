# Keeping the totals of 400,000 nodes

**The problem.** The ledger must know every claim's total at the end of every block, in a graph of up to
420,000 nodes, and must be able to take a drafted block back. A node can have thousands of parents, can be
older than they are, and can be born rivaled, which is where incremental schemes go wrong.

**What makes it easy.** Only a rivaled node can be bisected, and a rivaled node's timer never runs again. So
on any path only the last node's timer can run, and the path's timer is either a constant or the clock plus a
constant. Two numbers a node, the least of each sort, give its total at every tick until the next move. A block
without a move costs one look at each claim. The first number is also the weakest path that ends in a *due*
node, so the strategy's search for due nodes skips every subtree that has none.

**Options for a block with moves.** Only the last was built.

1. *Push each change up through lists of parents.* It needs those lists, an order in which to visit them,
   and an undo record for every total that it touches.
2. *Mark rivals dirty, group by group.* All the parents of a node are rivals of one another, so the groups form
   a tree and one link replaces the lists. But a full block moves half of the lies in a flood, and so dirties
   about half of the graph: it would save nothing in the case that matters.
3. *Sum everything again, height by height,* over arrays that hold nothing but the states. Parents and ages
   play no part, and a rollback is the same sum once more.

**Measured** on a busy AMD EPYC, with 3,200 claims played to their leaves (287,363 nodes): 4.1 to 4.2 ms for a
draft, which sums twice, and 61 MiB. That is 0.2% of a block's time, so we did not look further.

    go test ./internal/validator/strategy -run xxx -bench LargestGame

The tests hold it against a twin that ticks every node and walks every path, with trials and snapshots thrown
in at random (`internal/rules/game/model_test.go`).
