# Upgrades go one way

**The problem.** Seven of the 50 open bugs of fb3032d8 came from one promise: that the programs of 1bacc1fe and 3fddd8af could run beside a newer release, and that an operator could go back to them.
Each feature needed its own probe or sign, and each of those had an edge. A label that rose only at the first hold forgot that hold when it was mended (2704). A leader that put holds off for old replicas still had to stop them in a notice's last block (2212).
No chain runs in production, so nobody gained by that promise.

| option | verdict |
|---|---|
| Mend each edge | The entries on 2212 and 2704 had each tried several ways, and found none that was whole. Edition 5 would add a probe and a sign for each new kind of move. |
| Negotiate a version in the handshake | It refuses an old peer aloud, but fb3032d8 sends none, so it could not be told from 3fddd8af without the probes that were to go. |
| Stop all nodes for each release | It is the simplest, but gives up the rolling upgrade, which users do notice. |
| **Name the oldest release that we upgrade from, and promise only the way forward** | Chosen, as TigerBeetle does. What any release has *stored* still opens. |

## What went

The counts are those of each commit, with its tests and docs.

| mechanism | lines removed | added | closes |
|---|---|---|---|
| Asking whether replicas know holds, and owing pauses | 210 | 21 | 2212 |
| The mark in exported snapshots | 59 | 16 | |
| The false key in the log, and the empty log in backups | 167 | 32 | |
| Raising the label at the first hold, and `chain.Encoding` | 222 | 44 | 2704 |
| Fallbacks for older peers: a second inquiry, bounds on unlisted pages, unstated blocks | 73 | 12 | |
| Writing stored parts again for 1bacc1fe | 15 | 1 | |
| The promises to 3fddd8af's clients, and about its snapshots' fees | 32 | 0 | 2825, 2650 |
| The running search for replaced payments, now a migration | 56 | 74 | narrows 2029 |

The label is now 11 from the first start. A lost label is written as 11 too, so there is nothing to forget.

## What stayed, and why

- **Reports still say that their replica knows holds, and inquiries still ask for the winner.** A first trial of these deletions dropped the former. A leader of fb3032d8 would then take upgraded replicas for old ones, and let an amendment through with no hold. Both are constants now, which nothing here reads.
- **`/replaced/1`.** The plan was to search once and delete the exchange between peers. But the notes cannot be computed again once the first try is pruned, so a replica that was rebuilt would call a paid name new. They are stored data, and so are copied. A last byte says that a peer's search is over, so the asking ends.
  That made the migration 18 lines longer than the search that it replaced, where the plan had hoped to save about 130. It gains elsewhere: no block is read twice for ever, and a replacement in the last 1,000 blocks of its try's retention now gets a note. The one search was not timed.
- **`DepositSums`** was listed as "writing the oldest format that fits". It decides what the snapshots of editions 0 to 3 hold, and those editions are frozen.
- **The readers** of the snapshot's empty section, of parts in columns, and of a backup's unused log.

## What is left

Bug 2029 stays open for a try that was pruned before any replica searched it. The tie between name and replacement was a hash of that try, so nothing can bring it back. It ends one retention after the last command of 3fddd8af.

Bug 2650 became a step of the upgrade. A snapshot of 3fddd8af does not date a rise of the fee, and the order then pays just what it would have under that release.

**The price** is that a bad release cannot be backed out of by swapping the program. One replica that has been upgraded can be emptied and rebuilt by the old program while the others are old. After that, the way back is a backup, which loses blocks.
