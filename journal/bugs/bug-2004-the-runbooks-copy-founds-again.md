# Bug 2004: the copy that the runbook asked for could found the chain again

**Found by** the tester of the operator's tools and the design review, as row M6 of the known faults.

**How it showed.** The runbook's first step said to copy `cluster/`, with the authority's record, before the fourth founded the chain. That copy founded it again on emptied disks, and an order with no name was paid in both histories.

**Cause.** The copy's record says that the chain was never founded. Only named orders signed a block's hash.

**Fix.** The runbook has the key and its record copied only after the founding. `Prepare` and `--print` give every user's order the newest block's hash, under [a reference of its own](../one-meaning-of-a-name.md), and so does TypeScript.

Orders that were signed at block 0, stored orders with no reference, and orders that their owner signs again still carry over. Row M6 signs by hand, and names no block, so its script still shows the replay.

**Cost.** An entry of the index for each order.

**Test.** `TestAnOrderWithNoNameIsGoodInOneHistoryOnly`.
