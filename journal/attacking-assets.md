# Attacking assets as a user

Someone who had written none of [the assets](../docs/assets.md) tried to lose money with them, or to get a wrong answer, on real processes. No asset was paid from another's escrow, or shown as dollars.
Five faults were found. Each has a test that failed before its fix.

## What did not hold

**Bug 3764: every feed failed once a chain of edition 5 had pruned,** in dollars too. To say where feeds begin, a replica looks up the epoch that closed just below its floor.
Until [appendices](the-offer.md), a later block confirmed that epoch, so its record was kept. Now the closing block itself can, and the lookup answered `pruned`. That also kept the replica from telling watchers its first whole epoch.
It now asks only when that epoch was paid, which the kept blocks say. The tests of pruning had played hourly chains, or edition 4. `TestFeedsGoOnOnceBlocksThatSettledTheirOwnEpochsArePruned` plays 1,200 such blocks.

**Bug 3760: after a faulty kernel was repaired, a deposit needed no watcher.** A kernel was installed that credits a transfer to oneself out of nothing. The thief withdrew part of his yen, and a repair wrote that debt off.
He kept 5,777 yen, against an escrow of 990. The replicas said `trusted_guest` and had no alarm, and a deposit was saved. That is bug 3155 again: the replicas add up the balances only after a raw guest.

| option | cost |
|---|---|
| The replicas add up each asset too. | They must also walk the applications' holdings, in a heap that a faulty program wrote. That code needs the machine, which no replica may import. |
| **They never say `trusted_guest` after a kernel that no release lists.** | Each deposit on such a chain needs a watcher for good, even if nothing was made. |

This does not cover a released kernel that turns out to be faulty, since every release trusts those. Only watchers would show its shortfall.

**Bug 3763: a new watcher vouched for assets whose escrows it had not seen.** Each block lists one quiet asset, so with 511 that took 17 minutes. A provider that had just started refused 504 of them.
The limit was documented, but it took "not known" for "no alarm", and the fix above relies on watchers. A watcher now asks the ledger for every escrow when it starts, and is not ready until it has reached the block of that answer.
Taking the answer at once would set new escrows against old balances, and raise false alarms. The cost is one call, and at least one block before a watcher is ready.

**Bug 3762: the example issuer minted every lock again under a new key.** A reference and a feed belong to one key, so after `asset propose --change` the successor saw no mint. One locked ether became two.
It now runs only as the first issuer. Reading the predecessors' feeds would be better, but the ledger names only the first issuer and the present one.

**Bug 3761: `kestrel debts` said "no debts" while yen were owed.** The alert `EscrowShort` sends the operator to that command, and names no asset. It now names each other asset that has debts.

## Can dollars be short on a chain that has assets?

Yes, but not by any user or application. There are three ways:

- The kernel is faulty, or the council has installed another.
- A false claim was confirmed, which takes the absence of every honest validator.
- The council has moved to the kernel while a raw guest's money was uncovered. `propose` and `announce` refuse that, but the ledger knows no balance, and cannot.

Validators then [hold their votes back](../docs/votes.md) for at most 72 s on the default chain, and every asset waits, since epochs are confirmed in order. We kept that.

| option | why not |
|---|---|
| No brake under the kernel | In the first two cases it is all the time that people get. |
| Brake only an epoch that pays dollars | Every later epoch waits behind it, and on a live chain nearly each has some. |
| Confirm each asset apart | Each would need its own claims and votes. |

## What held

| tried | result |
|---|---|
| Symbols in lower case, in full width and in Cyrillic; a zero id; two `--asset` flags | The right asset, or a refusal. |
| 0 and 12 decimals; sums of one unit and of 2^64 - 1; mints past 2^55; a burn of more than is held | Exact, or refused. |
| A holder with no dollars | One free withdrawal in each period, and a clear refusal of the next. |
| An application that takes or pays in another asset than the account's, takes from another purse, or pays in asset 65,537 | `invalid`, and nothing moved. |
| A stored chain of `fb3032d8`, amended to the kernel, then a listing, then a wiped watcher and validator | Its old references refuse euros, and feeds and balances are right. |
| 20,010 yen of debts | Dollars and euros were paid at once, and the repair paid the honest yen. |
| A restore, after which GOLD has another issuer and other decimals | The old request is `unknown_asset`, and the old cursor `undone`. |
| Five keys sending every kind of move in four assets for 55 s, while the provider and the watcher were wiped | All 20 feeds add up to the ledger balances, and the 15 of purses to Kestrel's too. No alarm was raised. |
| A chain that has pruned a listing and its first mint, with a wiped watcher | Balances, receipts and withdrawals are right, and so are feeds since bug 3764. The mint's reference is not made again. |
| 511 assets | Receipts take 68 KB, and `fb3032d8` verifies one of dollars. `balance` takes 2.4 s. |

After that restore, a command that names GOLD by its symbol pays the new GOLD, even under the reference of a payment that was lost. It is paid once. A script that must not do that names the id.

## Not tried

A dispute beyond the one in `assets-small`. The pages and this release's TypeScript client were only read.

`assets-small --by-ticks` ran three times on three cores of a crowded machine. The first run failed, with 21% of withdrawals paid in their own block where it expects 30%, while other programs kept the leader from a core for 14 s.
The other two, of the builds before and after the fix of bug 3763, had 76% and 79%. The checker found nothing else in any.
