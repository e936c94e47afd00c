# What to bid, and bidding again

> A move's id [no longer covers its tip](paid-once.md), which replaced the rules here for when a client may sign again.

**The problem.** With [bids](bids.md), a user who tips too little waits for as long as the stuffers can pay, and one who guesses
high wastes money. Only the leader has a pool, and loses it with its term, so asking it would give an answer that depends on whom and when you ask.

**The choice.** The rate follows from committed blocks. The pool serves the highest bids first, so all that a full block left waiting bid no more
than the lowest that it took. The rate is one cent above that, over the last eight blocks. A property test on the real pool bids the rate behind random
queues, and must be in the next block. The other rules below were weighed on paper, and not built.

- *A percentile of recent tips,* as Ethereum's wallets use, feeds on itself: once most users bid the rate, it rises by a cent a block with no attack at all.
- *The rate for the least room that bidders are sure of* (256 slots) does the same in a bank run of 444 a block, although blocks hold 2,048. It is served
  as `urgent_slot`, and only providers bid it. They are too few to move it. The price is that an ordinary bid can miss the first block in which a dispute fills its lane.
- *The lowest tip in the block* is always 0 under a flood of free withdrawals, and *the lowest tip above 0* makes everyone match one rich bidder.
  Free withdrawals get more than half of the lane only when no bidder is left, and that tells the two cases apart.
- *Full blocks alone* miss a short trace, whose steps run out while slots are left. So the rates also ask the ledger how many withdrawals would still fit.
- A call is often alone in its block, so its rate goes by the lowest of the last eight blocks that held calls. It lags a rise by that much.

**Bidding again.** A tip is signed, so a higher bid has another id, and both could be applied. A number for each sender's next move, as on Ethereum, would
let one replace the other, but it would make every sender's moves wait for each other, and be one more rule to trust. Instead a bid that may need raising expires
three blocks after it is signed, and the next is signed only when the ledger has answered `expired`. ([Later](stealing-money.md), that came to need an answer that cannot be forged.) The wallet deletes the old file before it writes the new one, so a
crash between them makes no move, never two.

- Our first version gave every move that short life. It would have made each change of leader expire all that were in flight, for the sake of a flood that
  starts in the very block after the rate was read. So while the rate is 0, a bid lasts half a minute.
- A move that can never be raised, such as the free withdrawal of an account with no money, lasts 500 blocks and keeps its place.
- The pool used to answer `expired` while it built the block *after* the expiry. It now does so with the last block that could have held the move. That saves a block
  for each new bid, and frees the sender's balance for it.

**Nothing before the pool is ordered by bid, and nothing there needs to be.** The way from the public port to the pool has no queue with a limit of its own: a call waits
for its own host's turn, and then in a line that the leader empties as fast as it can add to the pool. Followers now refuse what `Ledger.Quote` refuses, so moves that
can never pay do not reach the leader. A stuffer at the same address as a user still shares that user's turn.

**Measured** on a devnet with 2 s blocks, on a busy 32-core machine, once. 5,000 accounts each kept a payment with a tip of 5 cents waiting, and all 24 blocks were
full. The rate stayed at 6. Of 2,000 withdrawals made with `client.Send`, 50 a second, the slowest was saved in 2.11 s, against 2.02 s with no stuffers.

**Listing payments** needs a key for each payout, where the index had one for each page. The largest block of payouts, 196,608 of them, now takes 0.13 s to index
(`go test ./internal/replica/archive -run xxx -bench Indexing`). Scanning the pages for each question would have let any stranger make a replica read them all.
