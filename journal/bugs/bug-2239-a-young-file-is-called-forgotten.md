# Bug 2239: a young file of `3fddd8af` is called older than the ledger's memory

Closed by [naming the history](../naming-a-history.md).

**Found by** the tester of the commands' fixes. The fix of bug 2030 made it.

**How it shows.** On a chain whose restore is older than its retention, an unsaved order of `3fddd8af` that is seconds old ends with exit 3 (`old-files-on-a-restored-chain.sh`). Nothing is paid twice, and `3fddd8af` can finish it.
By our reading, that release's payout logs and stored TypeScript orders meet the same doubt.

**Cause.** Such a file has a height and no cursor. That ledger doubts every bare height, so the try is counted from block 0.

**What failed.** We had the client compare the hash of the block that the order saw with the ledger's. Its test passed, and the script still failed: the command adds that hash when it signs, and does not store it. We took the change out.

**What we rejected.** Trusting the height brings back bug 2030. The file may be of a lost history that had grown that high, and its payment may since have been made and forgotten. Paying twice is worse than stopping. A file's time proves nothing, since a copy gets a new one.

**Fix.** The cause is the ledger's, so this is fixed just as far as [bug 2203](bug-2203-a-pruned-restore-refuses-old-cursors.md) is, and shares its marked test.

**It showed after long outages too,** as the tester of that fix found with `files.py`. With a retention of 40 s, the third power cut of 14 s had a file of 20 s called forgotten.
`History` doubts a height from just after an outage, and the try then counts from before it. [The disks cannot show](../cursors.md#a-power-cut-comes-first) that nothing was lost, and to trust the height would pay twice after a restore with no flag.

**The fix of most of that.** The try counted from where a lost history may have *begun*, which goes back by each outage's length. But an order is in no block that was made before it was signed.
So `History` also gives `not_before`, the ledger's last block before any history can have *reached* that height, and both clients count from there.
`TestAYoungHeightIsDatedWithinTheKeptBlocksAfterLongPowerCuts` and `TestATryThatARestoreUndidCountsFromTheRestore` show it, and the random test of `History` checks that no try counts from a block younger than itself.
On real processes, a file of 5 s was called forgotten after three such power cuts, and is now paid.

**Open** while the ledger has been down for longer than its memory, and has yet to run for as long again. A lost history may then have had that height longer ago than the ledger remembers.
`TestAYoungHeightIsDatedWithinTheKeptBlocksAfterAnOutageLongerThanThose` is marked.
