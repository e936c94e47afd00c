# Tags, new accounts and calls

**The problem.** We tried the bridge as an exchange would, and as a team with its own application would. With no memo, each customer needed an account that cost $1, and the example exchange
read 34 feeds a second: among 5,000 customers, three deposits were credited after 6, 137 and 147 s. A new address could receive no withdrawal. $99.99 in Kestrel could not be
transferred without a cent on the ledger. A call had 16 bytes, no command and no result, and nobody could read an application's state.

## "Expired" needs a receipt

A forged "expired" makes a user order a second payment. Clients gathered receipts themselves, so they needed a majority's addresses. Now the replica that is asked gathers, and both clients lost that code.
`SendOnce` in Go and the payouts ask for none, since their references make another try safe.

The forger's test found a hole in the first version. A payment was saved, its retry under the same reference truly expired, and a majority signed that. A replica now refuses to sign it while another try is saved.
[Bug 1020](bugs/bug-1020-receipts-refused-a-crowd.md) was the second mistake.

## Options, and no new kinds

A new kind for each of a tagged payment, deposit, transfer and withdrawal would have touched every switch over kinds. A move's byte of options had room, so a tag, a limit on an account's price, and data are three more bits. Older moves keep their bytes and ids.

A tag could be a number, but many customers' ids are not. Free text would bring look-alikes, normalisation, formulas and escapes. So it is up to 64 characters of plain ASCII.

The example exchange now reads one feed. These are single runs on a devnet on four cores. Each customer got one transfer, and then single deposits were timed from their saving to the books on disk. The sums were right in each.

| customers | block | deposits timed | median | worst | behind after the first burst |
|---|---|---|---|---|---|
| 5,000 | 2 s | 10 | 0.10 s | 0.16 s | 0.26 s |
| 50,000 | 2 s | 10 | 0.13 s | 0.20 s | 0.59 s |
| 5,000 | 250 ms, beside a test suite | 30 | 0.12 s | 0.48 s | 4.7 s |
| 50,000 | 250 ms, beside a test suite | 30 | 0.39 s | 1.13 s | 17.6 s |

So two blocks hold at the reference's pace, and not at a busy devnet's with 50,000. The example rewrites its whole books for each save. A shared address also cannot be settled by its balance after a gap.

## Who pays for an account, and for a fee

The ledger cannot see a balance in Kestrel. If a free withdrawal could open an account, each new account would have a free withdrawal that opened the next. So the price comes from the ledger balance, or out of a quote, whose provider has seen the money.

| fees for a sender with nothing on the ledger | verdict |
|---|---|
| The guest debits the fee | An overdraft would take a slot for nothing, again and again. |
| A transfer may use the free withdrawal's slot | One transfer, and then no way out for an hour. |
| The ledger balance may go below zero | New state, and credit for every new key. |
| The client first withdraws a few fees to itself | Chosen. It needs no new rule, and so works on every chain. |

It takes as long as a withdrawal. It refills while one fee is left, so only the first time needs the free withdrawal. An account that has spent that and has nothing on the ledger still waits for the next period, or makes a fast exit.

## Calls

Data travels in ordinary messages of 32 bytes, so inboxes, parts and the judge are unchanged. Each takes a slot and a fee, or a block of calls would hold eleven times as many messages as the closing of epochs allows for.
Their steps come out of the call's allowance, so the pool's bidding for steps is unchanged. The pool had to count slots, or calls would have taken the free withdrawals' half.

A table of results by message would be overwritten in the next epoch, which may be seconds away, and one by account would race. So a watcher copies one place after each call, and keeps it among the epoch's changes, under an
account that cannot exist. Results are thus stored and mended with no new file. It keeps none once an epoch has 786,432 changes, and says so.

## A guest that stores too widely

| scattered stores | a proof |
|---|---|
| 1 in 426 steps | 2.6 ms |
| 1 in 42 | 5.9 s, and about 150 s to rebuild 2^32 steps (extrapolated) |

Checkpoints thin out once they pass their memory. More of them would not help the rebuild, and only metering stores in the machine would be a true bound. That changes the judge, so we did not build it.
The trial now runs 2^22 steps of 24 likely calls, and refuses a guest whose changes outweigh that stretch's share of the checkpoints' memory. It refuses 1 in 42 and passes 1 in 426.
**It does not find a costly operation behind data that it does not guess,** and weighs only calls. `guesttest.Pace` takes an author's own.

## Tests that changed

| test | change |
|---|---|
| the three in `forgery_test.go` that use `forgeExpiry`, `TestASendSignsOneOrder...`, and TypeScript's "falsely told" | They expect "unproven" where they expected the forger to be believed. The forger alters receipts too. The checks of money are the same. |
| two in `receipt_test.go` | One address now gives a receipt. The test of a replaced key asks that replica, so that it is a signer. |
| `references_test.go` | "has expired" for "is said to have expired". |
| `TestTheExampleExchangeMovesMoneyOnce...` | Its loop of deposits has `--anew`. Without it, a second round exited 3 and failed the test. |
| `miner_test.go`, and the miner in `TestDemo` and `bare_test.go` | The swap is the heir, with the same four edits. |
| `guesttest` | A custom guest's calls may be rejected, and may move money but not make any. The built-in guest is held to what it was. |
| `sdk/test/devnet.test.js` | Its chain has `rules=1`, and it has three more tests. Its orders last 3 s, and some expired in two runs that shared their cores with other chains. |
