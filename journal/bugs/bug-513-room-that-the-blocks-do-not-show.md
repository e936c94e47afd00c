# Bug 513: the rate misses a wait for room that the last blocks do not show

The author of [bug 510](bug-510-the-rate-missed-a-crowd-at-the-inbox.md)'s fix found it by reading, and its tests show it on a real ledger and pool.

**How it shows.** The rate is 0 while bids wait for the inbox in two cases. One is the block that closes an epoch whose steps calls helped to use up. The other is an epoch that has had no room at all for eight blocks, as one that is overdue may. No tip gets a message into that epoch, but the bids that wait go first in the next. A command that waits there gives up after its timeout, and can be run again. No money is lost. By reading, a client that still waits bids again once the crowd has filled a block or used up the new room.

**The cause.** The rates follow from the last committed blocks, so that every replica gives the same. A close records an epoch's messages and not its steps, and an empty block says nothing of who waits.

**What was tried.** Bug 510's fix counts a closed epoch's messages, which is exact only without calls. Recording the steps would change the format of blocks. Asking the pool would give [an answer that depends on whom you ask](../rates.md). Neither was built.

Two more changes were built. Together they pass both tests below, but each is wrong in another way, so neither was kept.

- A replica noted the ledger's room before it applied a closing block. One that has only read that block from its disk cannot know that. At the same height one gave 51 cents and the other 0, and the rates are promised to be the same at every replica.
- While an epoch had no room, the last block with a message went on setting the rate. But 300 bids of 50 cents that came after the room had gone still gave a rate of 1.
  And one tip of 90 cents in the epoch's last place set the rate of every payment for 32 blocks, though nobody waited, which is [bug 515](bug-515-one-tip-set-the-rate.md) again. To last as long as a bid does, it would have to be 1,000 blocks.

The first case needs the steps in the closing block. In the second, the blocks are the same whether or not anyone has come to wait, so no rule that reads only today's blocks can tell. The leader would have to record the best bid that it left waiting.

## The fix: the leader states the price

The pool knows which queue was refused and who waits in it, so it now works out each block's price of entry (`pool/price.go`), and the leader states the highest of the last eight. All the guessing at room from blocks went, with the cache of their summaries.

- For slots, the price is a cent above the lowest bid that a full block took, as before.
- For the inbox it is a cent above the lowest taken from a queue that was then refused, or above the **marginal** waiting bid if that is more. That is the bid which is to take the last place of the next opening.
  The best waiting bid would be simpler, but a bid costs nothing while there is no room, so one would set everybody's rate.
- For calls it is the marginal bid for eight blocks' steps.

**Where to write it.** The design said "in the block". That would change hashes, so a stored chain could not have it before an amendment, and the old inference would have had to stay beside it.
The rates are advice, and only the newest matter. So they go before the block in the *log's entry*, in a few bytes, and only when they are not zero. The archive and every hash stay as they were, on every chain.

**What it costs.** At first a restarted replica had no rates, and if it then led, it stated 0 for a block: the cluster test caught that, and it now reads them from its log. One that has its newest block from a snapshot waits for the next block before it answers `Rates`. A new leader repeats the last rates for eight blocks. An older release cannot apply an entry that has rates, and says so.

**The tests.** `TestTheRateAtTheCloseOfAnEpochThatCallsHelpedToFill` and `TestTheRateWhileAnOverdueEpochHasNoRoom` pass unmarked. The two counterexamples above are `TestEveryReplicaGivesTheLeadersRatesThoughItRestarts`, which replaces the test of summaries,
`TestBidsThatComeAfterTheRoomHasGoneSetTheRate` and `TestABidThatBeatNobodyDoesNotSetTheRate`, which replaces bug 515's. The tests of rekeys and of a payment beside a crowd used blocks made by hand, and now use the real pool.

Bids that wait have since been given rates of their own: see [bug 744](bug-744-unpaid-bids-set-everybodys-tip.md).
