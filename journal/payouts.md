# Payouts: many rows, each paid once

**The problem.** A trial exchange paid 5,000 rows in 53 s, by a scheme of its own that paid a corrected row twice. The command made one payment a block.
[References](references.md) made each row safe. This is about speed, and about reading the file.

## The limit

A block has 2,048 slots and takes 2 s. So 5,000 rows need three blocks, which is 4 to 6 s, and 50,000 need 25, which is 48 to 50 s.

| option | calls for 5,000 rows | verdict |
|---|---|---|
| `SendOnce` for each row | 25,000, and 2,048 connections to fill a block | That is half of a public port's places. Not built. |
| One envelope with many moves | 1 | It needs a new rule of the ledger. |
| **`SubmitBatch` of 256 envelopes, with two blocks' worth on their way** | 20, and 20 of `Lookup` | Built. 256 is what fits in a request's 96 KiB as JSON. |

These were taken on two cores, which also ran five replicas, a validator and a watcher, with the reference block time and sizes. The caller was not exempt, and all rows had one recipient.

| rows | until all are saved | blocks | the command's processor time | a rerun, which only looks |
|---|---|---|---|---|
| 5,000, three runs | 5.7, 5.4 and 5.4 s | 2,048, 2,048 and 904 | 0.6 to 0.7 s | 0.5 to 0.6 s |
| 50,000, one run | 51.8 s | 24 full ones in a row, and 848 | 5.5 s | 5.5 s |

Only the check before the first block is above the limit. Those runs tipped as described below. With no tips, 5,000 rows took 5.7 and 5.6 s, and 7.2 s in one run of the TypeScript client, which spent 3.1 s of processor time.

## What had to be decided

- **A batch must not get round the public port.** A stranger's call works only in its turns. A goroutine for each envelope would check 256 signatures outside them, and one after another would wait 256 blocks.
  So `daemon.Together` runs them as coroutines: they wait side by side, work one at a time in the call's turns, and take a place for each 16. The path of a single `Submit` is used unchanged.
- **The tip.** The first version began at the going rate. Four runs in a row on an idle chain then tipped 0, 1, 2 and 3 cents a row, since each saw the rate that the last had made, and the fourth spent $1,500 on nothing.
  A single order's rule, which doubles every three blocks, would be worse. Now the tip starts at nothing and rises only when no row gets in. On a crowded chain that loses three blocks. It also [only matches](bugs/bug-790-a-payout-outbid-itself.md) the best bid.
- **One bad row stops the command, but not the library.** A person can mend a file, and a changed row may mean that the columns have slipped. A program gets both calls.
- **The balance is read before the rows.** In the other order, rows that a second machine saves between the two count twice, and look like an overdraft.
  The check matters because an overdraft is saved, and spends its reference.
- **Which amounts to read.** One or two digits after the last mark are cents in any country. Exactly three are ambiguous, and are refused. An unquoted `1,234.50` has a cell too many, and is refused even if that cell is empty.
  We tried 61 rewritings of one sample. None was misread: 40 gave the expected result, one changed a reference on purpose, and 20 were refused with their cause. One of those is `1.2000E+04`, which may have been rounded.
- **References that a spreadsheet rewrites.** `1.23457E+11` and `#REF!` are refused. `007` saved as `7` cannot be seen, and is a new payment. The count of rows that were saved before is the only warning.
- **A file that is older than the ledger's memory.** Each run stores 16 bytes for each row that it sends [or finds saved](bugs/bug-841-a-row-that-was-only-seen.md), so that machine refuses the row later. Another machine pays it again, as for any reference.

## The feed as a stream, and withdrawing everything

`FollowFeed`, `followFeed` and `kestrel feed --follow` ask for the next page twice a second. A stream from the server would save that half second, but would need its own failover, and a place at the public port for each account.
A cursor already works at every node. We measured neither.

`kestrel withdraw all` takes its amount from a watcher that has executed the newest block. With the usual derived reference, the same balance on a later day would be refused as a repeat.
With a random one, two machines would each withdraw it, and one would be an overdraft. So the reference follows the account's last withdrawal, as `--after` does.

## What is left

Without `--wait` the command asks no watcher for each row's verdict, so a balance that something else spends meanwhile shows only at the payout. Withdrawals only are paid, and none is sold.
