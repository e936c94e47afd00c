# A provider that remembers nothing

*Since [quotes](quotes.md), a provider sends no buys and bids for nothing. What this says of trusting blocks still holds.*

**The problem.** A provider pays out its own money within a block, on its own execution. It must survive a kill, a power cut or a wipe at any moment, must know what it is
owed, and reads the public port, where blocks can be forged.

**No book on disk.** The usual way would be a log of buys, synced before each is sent. It was not built, since it is not needed. The ledger sells an offer once, so a buy that is sent twice pays
once, and every sale and payout is in a block. So each start downloads the recorded state and follows the blocks since, or since the oldest unpaid epoch opened. A saved state
could be old or damaged, and would need the same check against the chain. The cost is time: a full epoch of the costliest calls and 400,000 withdrawals takes 11.3 s on one
core of a fast machine (`go test ./internal/watcher -run xxx -bench .`), and a start executes three at most. Offers last a minute, so if a start takes less than that, the offers made meanwhile can still be bought.

**Naming a block's hash is not enough by itself.** The ledger checks that hash, but it helps only if all that the provider believed leads up to it. A true header can come with
a false outcome, and a true chain with a false root for the state to start from, or a first block that skips some messages. So each outcome is checked against its header,
each block must go on from the message at which the last one stopped, and nothing is bought until a block has confirmed the very state that was downloaded. A test forges whole blocks,
hashes and all, to make an overdraft look good: the buy is refused as `wrong_chain`, and the provider starts again at another replica. Three things rest on a replica's word: the
rate, the provider's account and balance, and a claim's end state. Lies about them can cost tips, or hide that a limit is reached or a lie is ahead. Use TLS: across a network without it, a provider [tips no more than its flat fee](stealing-money.md).

**A buy lasts one block.** What to buy is then worked out afresh after each block, a missed buy needs no cancelling, and the limit on exposure is exact. A new process waits out
that one block before it buys. Where blocks are quicker than half a second a buy lasts longer, and counts against the limit meanwhile.

**It always tips,** twice the [urgent rate](rates.md), and doubles after each miss. A tip of 2 cents on a quiet chain beats a flood of moves without tips that starts in that very
block. The price that it asks does not follow the rate, or a quote could be too low by the time that it is used. So stuffers can make it pay more for a buy than that earns, up to
`max_tip`, but they must pay for 256 slots to raise the price of one.

**Knowing a lie without a history.** Outcomes name a claim by its span, which only a validator can compute. The provider hashes its memory once at each close (0.28 s at full size,
after that block's buys have left), mirrors the game's totals, and asks for the end state of a claim only when its total passes `stall_ticks`. A false history with the true end takes
nobody's money, so it stops the provider only if it is refuted, or a second claim has run as long. A later start could work out everything except that a lie has won, since the
replicas then keep the false state. So a note that a lie has won is the provider's only file.

**Measured** on a devnet with 2 s blocks and two providers, on a busy 32-core machine, once each: 2,000 withdrawals, 50 a second, from calling `client.Send` to seeing the sale in a block.

| | bought | median | p99 | slowest |
|---|---|---|---|---|
| quiet | all | 3.02 s | 4.00 s | 4.02 s |
| every block full of moves that tip 5 cents | all | 3.08 s | 4.07 s | 4.14 s |

So each was bought in the block after its own, and no buy was outbid. The two providers won 41% and 59%. Both pay for a buy in every block, which is the cost of a race.
