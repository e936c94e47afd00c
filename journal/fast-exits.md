# Fast exits

**The problem.** Counted from the request, a withdrawal waits up to 70 minutes with no attack at all: the rest of its hour, and
then the window. No change to the game mends that. But anyone who executes the inbox knows within a block whether it will be accepted.

**The choice.** The ledger lets such a party buy the withdrawal ([protocol.md](../docs/protocol.md#a-fast-exit)). The other ways
that we know add trust or a second signature: a provider that pays on a promise, or a claim ticket that the user must sell.

**Decisions in the rules.**

- *A buy names a block's height and hash, and buys only offers up to that block.* The hash alone shows that the buyer follows this
  chain. The limit means that it can only buy what it has executed, even if a false replica showed it later withdrawals.
- *A buy names one epoch and at most 256 numbers.* With 12 bytes for each and the usual 5,400 for a move, a block of the largest
  buys beside a lane of the largest proofs would have been 18 MB, more than an entry of the replicated log can hold.
- *Paying a page closes its offers.* On short epochs a page can be paid within an offer's 30 blocks, and a buyer would have paid for nothing.
- *A sale keeps the recipient and the amount,* and the buyer is paid only for an accepted record with both. Otherwise a guest that
  breaks its contract could hand a stranger's record to a buyer.
- *Prices are charged one by one.* Amounts are unbounded, so their sum could wrap.
