# Assets: a purse is an account, and a field of cents stays cents

## The problem

A chain had only its own dollars, and all of them were made at the genesis. Nobody could issue, redeem or hold a second currency.
The kernel made one possible, since it holds every balance and no application can make money. The danger was everything around it: a number with no unit, read by a program that had only ever seen cents.
A review of the first design had shown that on its prototype. With an ignored `asset` field, `Event.Credit` gave $10,000 for a million worthless units. [docs/assets.md](../docs/assets.md) has the rules.

## Where an asset lives

| option | what it costs |
|---|---|
| An asset in each message and record | A message has no spare field, and a record has 16 bytes with 128 to a page. Pages, proofs, packing and the guard's weights would all change. |
| Other assets in the kernel's heap | Whoever fills the heap stops deposits, and a receipt needs a new proof. |
| **A key's holding is an account of its own** | Two bytes an account, and one `Open` message for each purse. Purses share the 2^23 indexes. |

With the third, a deposit, a transfer, a withdrawal and their records are the same bytes as before. The built kernel grew from 14,564 to 15,332 bytes, and the judge, the game and the pages did not change.
The table of assets packs to at most 1.25 bytes an account, which adds 10 MiB to the largest state, or about 10 s to the worst recovery. Other assets are capped at 2^55 each, so all balances fit 65 bits, and still pack within 5.5 bytes.

**The design had the kernel check that both accounts of a transfer are of one asset.** It does not. The ledger looks both up under one asset, so the check could never fail, and it would add two scattered loads to every payment.
Watchers add up each asset after every block, and a test shows that they notice a transfer that crosses. Only calls read the table.

**A purse's key always has a dollar account,** so paying euros to a stranger opens two. Without that, references, fees and the pool would each need a second notion of a sender.

**A payment on the ledger can now bring a message.** We tried on paper to have deposits and transfers carry the asset, so that no `Open` was needed. But a purse that was opened by a payment would then look like dollars to the kernel, and an application could pay dollars into it.
So `Open` takes no slot, as `Block` takes none, and `chain.OwnMessage` skips both. A move that opens a purse waits among the transfers. In the plain queue, one high bid that lacked room in the inbox would have held up every stake.

## Cents for ever

| option | a program that is not changed |
|---|---|
| An `asset` beside the old amount | credits euros as dollars |
| A new type for every amount, so that nothing compiles | is safe in Go, and not over the wire; every caller changes at once |
| **New fields for other assets, with the old ones 0** | sees $0.00, and credits nothing |

The third holds in Go too: a move has `InAsset` beside `Amount`. `chain.Sum` is what is signed, and `chain.Amount` is what is shown, with the one formatter. `api/asset.go` alone chooses between the two fields.
The price is that the compiler does not find a place that forgot assets. Such a place shows 0, and a test must find it. Where we could, we removed the bare number instead: the archive's moves, the watcher's sums and the ledger's escrow have no unitless form left.

Reading for such places found the validators. They add up all balances against the escrow, and hold their votes back if it is short. With purses in the sum, the first deposit of euros would have slowed every withdrawal for good.

`TestTheLastReleaseTakesNoAssetForDollars` runs the program of `fb3032d8` against a chain with euros. Its feed for the shop is empty, and its verifier refuses a receipt of a balance in euros. It verifies a payment's, and prints `asset_paid` with no dollars.

## The council

| option | why |
|---|---|
| Assets in the terms | A week for each listing, and each would replace a pending amendment. |
| Everything at once | A stolen quorum names itself the issuer of dollars, and drains every pool within a block. |
| **A listing and a stop at once, and a new issuer after a notice** | What is at once can take nobody's money. |

The review had asked only for a stop. Without a new issuer, a stolen key would end an asset's minting for good, and a stored chain could never give its dollars one. One move with a height does both.
At 16 listings a day, a stolen quorum needs a month to fill the list. An id is the hash of the listing alone, so the genesis can have assets, and a client can check the decimals that a replica tells it.

## Escrows

Each asset's records on a page are paid or owed together, apart from the rest. The 1,024 debts that a block may pay are shared equally among the assets in debt, or one with 2^20 debts would hold another's for 1,024 blocks.
An appendix had required that there be no debts. It now looks only at dollars, or a shortfall in any asset would have cost all the others a block.

A watcher needs each escrow. Listing all 512 in every block would take 14 KB, even when idle. So a block lists those that it changed, and one more in turn, which is 37 bytes when idle. A new watcher [asks the ledger](attacking-assets.md) for the rest.

**Not met:** a shortfall in dollars still slows every asset, since validators hold their votes back and all assets share the epochs. Exempting epochs with other assets would let a thief add one euro to his theft.

## Fast exits

The design had the provider pay the fee in dollars and price it in, with no tips and no opening of accounts. But then anyone can spend a provider's cents on sales that pay it in another asset, and a seller cannot bid in a rush.
Here the seller pays the fee, and the provider only the price. So someone with no cents has no fast exit, and has the free withdrawal.

## Measured

All on a host with a load of 170 to 300, so the times are rough.

| | |
|---|---|
| An application that takes and pays, in dollars | 3,904 fuel |
| The same in another asset; its first time, with 4 new cells | 4,224; 8,832 |
| The longest path through the kernel leaves, of its allowance | 18 steps |
| A watcher's count of a block: 6 million accounts, 400 assets, 2,000 scattered transfers (`BenchmarkCountingABlock`) | 16 ms |

Dollars alone, by `go test ./internal/replica/pool -bench Mix -benchtime 30x`, just before and just after the ledger's change, by turns, in µs a move:

| | before | after |
|---|---|---|
| admit | 4.45, 4.42, 3.37 | 4.88, 4.20, 3.16 |
| build | 6.89, 6.52, 5.10 | 7.09, 6.11, 4.66 |
| execute | 5.67, 5.68, 4.72 | 6.08, 5.16, 4.00 |

The noise is larger than any difference. The first pair is 3 to 10% worse.

## What the tests found

- A replica that gathered a receipt dropped the request's asset, so its peers signed the balance in dollars, and no majority ever came. Only the test on real processes showed it.
- The checker's model was written from the page alone, and `assets-small` agreed with the ledger at its first run, a lie about a payout's asset included.

## Not done

- Validators add up only dollars, so they hold no vote back for another asset.
- A provider's metrics count only dollars. Its `Book` has the rest.
