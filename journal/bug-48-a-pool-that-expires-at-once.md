# Bug 48: a full pool that expires at once makes one block slow (open)

**How it showed.** [An attack on the pool](stealing-turns.md) made one block take 0.96 s to build, with half a million moves. The game's clock stands meanwhile, so it costs time and helps no lie.

**The cause.** The pool takes in at most 65,536 moves between two blocks, but moves from many blocks may name one expiry. `userLane.fill` then takes each out of two trees and two maps, all in one block.

**The test.** `TestNoBlockClearsMoreExpiredMovesThanOneCouldTakeIn` is marked as expected to fail. It fills three queues over three blocks, and the last clears 196,599 moves.

**Why it is open.** No fix was tried. A limit on that loop alone is not plainly safe. The moves that it left would keep their places and their senders' money, the next block would meet them in their queues,
and a sender who waits to hear "expired" before paying anew would hear it late.

**The other half.** This number also covers the two published failures of `sybils`. Their cause has not been traced, and nothing links them to this. The unchanged file has since passed once, at `a70a977` on eight cores of its own.
