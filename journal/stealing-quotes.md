# Attacking quotes, orders and verdicts

Someone who had written none of it spent half an hour on the money, as every provider and watcher but one. The rules held. All that worked was in the clients and the pool.

## What worked

| attack | result | cause, and what changed |
|---|---|---|
| Four providers quote no fee while the price is shown, and nothing when it is time to sign. | The TypeScript client showed $24.98, and then refused the honest $24.90. No quote had failed, so it learnt nothing. That shuts the market for free. | The price rested on quotes that nobody can check. It is now that of the worst quote that would do, and slow providers are waited for. |
| The honest quote fails once, and four dear ones hold. | The next sale also gave $24.53 for $24.90. A provider recovered only by buying, and was never carried again. | The same: the memory of failures was there only for the price. It is gone. |
| A block is full, and seven dear providers wait. | The Go client got $98.77 for $99.77. | Being outbid counted against a provider. It does not now. |
| A watcher lies while the honest one is down. | `kestrel status --wait` called an overdraft of $2,000,000 accepted and confirmed. The TypeScript client believed the first answer in any case. | A verdict needs every watcher that is named. A liar could already withhold one, by disagreeing. |
| A watcher agrees that a transfer was accepted, but sends its own sentence. A provider sends one as an error. | The receipt read "Kestrel rejected it. No money moved.", escape codes and all. | Clients word a verdict themselves, and keep a stranger's error to one plain line. |
| A watcher says "rejected", and waits a day. | A script that retried paid again, without `--anew`. | A failed order is no longer forgotten. |
| A provider and a watcher answer without end. | The TypeScript client read 3,571 MiB in 6 s. | It reads 16 KiB, counted after unpacking. |
| Bait, on a chain that has been pruned. | The free way was not offered, and the user was told that they might delete the order. | The wallet looked the order up without its expiry. |

The commands ran against real processes, with a proxy to answer "pruned", and with a file's date set back for the day. The TypeScript client ran against a devnet, with hostile answers put in through its `fetch`. The Go
client's case has a stand-in for the ledger. Each is now a test that fails without its fix.

## Bids that never pay

An account can fill a queue with high bids, and void them all with one sale that takes its money. The table is from the pool alone, over 40 blocks, with bids of 10 cents against users who bid 5. No user got in.

| bids that arrive in a block | 2,048 | 10,000 | 22,000 | 40,000 | 65,536 |
|---|---|---|---|---|---|
| what a block costs the attacker | $225 | $197 | $169 | $113 | $0.12 |

We first thought the last column out of reach, since five ports have 20,480 places and a caller keeps one until the next block. That holds for light hosts, which got about 4,000 moves a block through one replica.
But a heavy caller is put out, and leaves its move behind. A thousand hosts got 7,500 or more through one replica with two turns, in plain text on a busy machine. Five would come close. The queue of calls held only 16,384.

So the leader now takes in no more moves between two blocks than a queue holds, and the rest wait in order. Every queue of bids has that size. Void quotes can then evict nothing, and void bids need a block that is paid for
before each that is not. That still halves the price of keeping low bids out. A lower limit would leave less, but would let a smaller flood of worthless moves delay high bids. Reserving a provider's money in the pool would
give hostile providers another way to void their quotes.

## What did not work

- **Selling an overdraft.** For 70 s, 30 cheats hoarded quotes and sent each order twice, beside transfers of up to 2^64 - 1 cents. Meanwhile 37 faults killed or paused one of three replicas, or killed, paused or wiped a provider.
  Over 8 epochs, 2,465 sales were made and all were repaid. There were 17,655 refusals as `uncovered` and 5,007 as `stale_quote`, and no order was saved twice.
- **By reading only:** the ring of debits and its snapshot, the life of an applied id, the short escrow, a user's move sent through the seats' port, a signature that one client takes and the ledger does not, and the certificates that `init` issues.

## A second attack

Someone else later tried what had been added since: the feed's sums, the retries of a fast exit, the search for a replica that keeps more, the provider's rests and tallies, and the owners' money for fees.
Nothing was paid twice, and no money was lost. Five things worked, each on a devnet with paused processes and hostile providers on real ports. Each now has a test that fails without its fix.

| attack | result | cause, and what changed |
|---|---|---|
| The honest provider hangs, and another says "overdraft". | Both clients called a sound withdrawal an overdraft, so neither the command nor the SDK's example went on to the free way. | One voice was enough if the rest were silent. It now takes every provider, as a verdict takes every watcher. |
| Four providers take turns to say that they are behind. | The TypeScript client made 17 tries, in 33 s. The command ran out of time, and blamed the replicas. | A plain refusal was free, so each had five tries of its own. Any answer without a usable quote now counts: 5 tries, in 10 s. |
| The replica that keeps more is paused for 3 s. | The TypeScript client said "pruned" after 2 s. The Go client had the answer. | It asked each replica once. It now asks again for 4 s. |
| A replica hangs, and 64 strangers queue at a watcher whose first replica keeps little. | 58 of 240 feeds were said to have a gap for good, though another replica held them whole. | The Go client said "pruned" when its caller's time ran out. It now says that the time ran out, and none of 240 had a gap. |
| Ten customers of the example exchange are never paid, on a pruned chain with a replica that hangs. | Another customer's deposits were credited after 66 s and 57 s. | An address without an account never got past its gap, and cost over 4 s in every round. It now gets a cursor. |

A sixth was shown only with stand-ins. If another call moved the Go client on while a stream was being told "pruned", the search skipped the replica that it had moved to.

The feed held. Over three epochs with 1,794 requests, 756 sales, 8 lies and 13 pauses, each of 1,272 accounts' feeds added up to the change in both its balances.
The provider lost nothing. These held by reading only: the wallet page; a seat's answer must be the move that was asked for, so a playing key cannot spend its
owner's money; a stale tally makes a provider stop sooner, not later; and a verdict that the backlog drops is a gap, and never a wrong verdict.

## What is still open

The decoy has since been mended as [bug 58](bugs/bug-58-a-decoy-keeps-a-provider-quoting.md), and the feed as [bug 51](bugs/bug-51-strangers-at-a-watchers-feed.md).

The first two were later tried on the ledger's own rules, at the reference window. The third was only reasoned, and the fourth was seen on a devnet.

- **A decoy claim.** A provider keeps no history, so it takes any claim that ends in the true state for an honest one. A lie that entered at block 292 refuted such a decoy, and won at 303. The provider quoted until 294, and a quote
  lasts 30. With an honest validator the truth won. No rule short of a history would help: until the lie enters, the game looks like any quiet one.
- **A copy that is kept back.** Whoever forges a refusal holds a signed copy, whose quotes last up to 30 blocks. Sent 29 blocks late it was sold, and the free copy was a `duplicate`. So the user is paid once, and at a price
  that they had agreed to. To prevent that, the free way would have to wait a minute after every refusal.
- **The rate remembers 8 blocks.** One full block in eight, at about 40 cents a slot, makes wallets decline a fast exit of $25 as too dear. That costs about $100,000 an hour.
- **Strangers at a watcher's feed.** It fetches four feeds at once. With a replica hanging, 64 strangers had 95 of 240 answered `unavailable`. So keep an exchange's watcher from the public.

Two more are mended. A provider read 3,184 claims only every 16 blocks, so a lie within that of `stall_ticks` stopped it for part of each 16, and `worst` gets within 10. It now asks for their tally after every block.
In a small drill with 3,184 lies and an absence budget of 2, it stopped seven times before, and never after.
And one lost answer from the only provider ended a fast exit. Both clients now ask up to five times.
