# A quote is the buy

**The problem.** With [open offers](old/fast-exits.md) a fast exit took two blocks: one to save the withdrawal, and one for a provider's buy. An attack on the market then found four faults.
A provider with no money that quoted one cent shut it, since wallets offered the lowest quote: 0 of 5 were bought. A rival that tipped a cent more won 40 of 40 races, and users gained nothing
by that. A purse of $10,000, passed through again and again, tied up a provider's million for $1,009. And a user with nothing on the ledger could not bid, so its offer waited behind every free withdrawal.

The first three have one cause: a quote bound nobody, so the competition was in the pool and not in the price.

**What was built.** The provider signs its quote, the withdrawal carries it, and the ledger makes the sale in the block that saves it ([protocol](../docs/protocol.md#a-fast-exit)).
The provider has not executed that block, so the ledger must make sure for it that the seller has not spent the money since. It knows no balance in Kestrel, but it sees every debit.

The last commit with open offers is `a78bdfe`. Their figures are the worst of three earlier runs. Those for quotes are one run each, on one 8-core machine, at `3e0beb8`, except
for the bank run, which was made just before that commit, with the old seats' port.

| | open offers | quotes |
|---|---|---|
| `fast`: request to cash, median and 99th percentile | 3,235 and 4,020 ms | 1,193 and 1,976 ms, beside two hostile providers |
| `fast`: valid withdrawals bought; at the first try | 38,000 of 38,000 | 38,000 of 38,000; all |
| `bank-run`: request to cash | 3,258 and 4,219 ms | 1,222 and 2,003 ms |
| `bank-run`: valid withdrawals bought | 229,696 | 229,690 of 229,695 |
| overdrafts bought, in either | 0 | 0, of about 2,000 that cheats sent with quotes in each |
| `sybils`: a user with nothing on the ledger | waits 257 blocks to be saved | has the money after 1 block |
| `undercut`: eight hostile providers | one was enough to shut the market | 950 of 950 bought, none at the first try, at a median of 2.6 blocks |

The load sends in the first four fifths of each block's time, so its median wait for a block is 1.2 s. Users who came at random would see 1.0.

**Choices.**

- **Four quotes, and the first that holds.** Nothing makes a quote firm but the provider's balance at that moment, and reserving money would let a seller tie it all up for nothing.
  So bait costs a turn only if it fills all four places, and then the wallet carries the providers that have failed it least. It knows them by address, since keys are free.
- **A quote names its seller by index, and not by key.** The first design signed the key. But a provider follows only the blocks' outcomes, and the guest knows only indexes. It would have had to ask a
  replica whose key that was, and a forged answer would have had it cover a poor account with a rich one's balance.
- **The fee rises to a limit.** The first design divided it by the share of the capital that is left. That passes a wallet's limit of 1% with a tenth of the money unspent, and draining 95% still costs only
  about $3,000 a million. With the square of the share that is out, from 0.1% to 1%, a provider sells its last dollar, and draining a million costs $4,441 at one sale a block and $6,169 at a hundred
  (`go test ./internal/watcher/market -run SmallPurse -v`). That is a price, and no defence: whoever pays it shuts that provider for an epoch.
- **The ledger sums up what a provider is owed,** since the price depends on it and a provider remembers nothing. `max_exposure` went: the balance is the limit.
- **Going first must not take a slot from a higher bid.** The pool counts the bids ahead of each quoted withdrawal, and applies it first only if it would win whatever became of them. Calls that wait
  for steps count too, although they take no slot. So those that are not sure of one still bid with the others, or parked calls would have shut the market for free.
- **A provider stops when no claim ends in the true state,** and not only when there is no claim. Two lies that rival each other run up no total, and one can still win by elimination.

**A wrong guess.** The wallet first gave slow providers a fixed time after the first quote, and counted being late as failing. A forger with a quick answer then kept an honest provider 200 ms away out of
every try. Now the time doubles with each try, and lateness does not lower a provider's rank.

**What is left.** The pool lets in only bids that their sender can pay for, so that nobody evicts others for free. But a sale takes a provider's money without reserving it. So an account can fill a queue with bids and
then void them all, by buying a withdrawal. It pays for those that blocks take while it fills the queue, and those that it evicts are answered `busy` and sent again. In the same way void quotes can evict
true ones from their own queue, but only if 65,536 arrive within one block. Refusing such a sale in the pool was worse: a hostile provider could then fail a whole withdrawal, with the honest quotes in it.
Both were [priced later](stealing-quotes.md#bids-that-never-pay), and the leader now takes in too few moves in one block to fill a queue.

**A drill that began too soon.** Once providers downloaded their first state, like any other, `fast.toml` failed at `7ebbf7c`: 98.8% at the first try, and 3,066 ms at the 99th
percentile. All the retries that we sampled had been asked for in the 1.1 s between the chain's first block and the moment when the honest providers had that state, so they met only hostile
quotes. A running chain is in that state only if every honest provider restarts at once. The drill now waits for its providers before the load begins, and its limits are unchanged.
