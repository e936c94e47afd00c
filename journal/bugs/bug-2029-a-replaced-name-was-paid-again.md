# Bug 2029: a replaced name was paid again

Overruled by [a later decision](../one-way-upgrades.md).

**Found by** the design review, and the tester who replayed the known issues.

**How it showed.** A named withdrawal was rejected, and later replaced with `--anew`. Once the first try was forgotten, another machine paid the name again, though the replacement was within the ledger's memory.
With nothing forgotten, `SendOnce` and `Payout` gave the rejected move for a name that had been paid.

**Cause.** Only the command followed replacements, and only from the first try's id.

**Fix.** A name has four references that follow from it alone, and means the newest move under any. `client.FindPayment` is the one rule. [The design](../one-meaning-of-a-name.md) has the options, the cost and what is left.

**Tests.** `TestANameMeansTheSameToEveryPayer` failed before for all four payers, and so did `TestAReplacementsReferenceFollowsFromItsNameAlone`.

**Replacements that `3fddd8af` made** have a reference that is a hash of the rejected move's id, which covers a random salt. Once that move is pruned, nothing on the ledger ties the replacement to its name.
It then looks just like an equal payment under another name, which must not stop this one. So no fix exists for a try that was pruned before the upgrade. These were weighed for the others:

| option | against it |
|---|---|
| Keep the try's blocks while its replacement is remembered | Anyone could double the disks' need for two fees, and a rebuilt replica would not fetch them. |
| Note each such pair before pruning, and pass the notes to rebuilt replicas | It would work. But pruning would wait for a search of the index for each named message, for good, though the risk ends one retention after the last older command. |
| Stop at any equal payment of the sender's | Every weekly wage would stop. |
| **Note each pair shortly before pruning, which does not wait** | Built, in `internal/replica/replaced`. |

A replica searches each block 1,000 blocks before it leaves the retention, and keeps the pairs in a file that peers and backups copy. `Lookup` gives them, and both clients follow them.
That costs one more read of each block, and one search for each named message. It was not timed.
The first build asked the peers only every 16 blocks, and the test's rebuilt replica called the name new meanwhile. A replica now asks as it starts.

`TestEveryReplicaNotesAnEarlierReleasesReplacement` and `TestANameFindsTheReplacementThatTheLedgerHasNoted` fail without it. On real processes, another machine paid the older command's $70 again, and now finds it, at a rebuilt replica too.

**Open** where there is no note: the try was pruned before the upgrade, it was replaced in the last 1,000 blocks of its retention, or someone has paid for 32,768 other pairs.
Its tester found two more cases with `replaced-paid-again.py`. The command of `3fddd8af` reads no notes. And replicas whose retention is shortened pruned before they had searched. That is [fixed](bug-2681-pruning-came-before-the-search.md), unless their index is deleted too.
A rebuilt replica also does not wait for the notes, so it could miss one for a block's time if that question fails and its blocks come. `TestAnEarlierReleasesReplacementIsFoundOnceItsFirstTryIsForgotten` is marked.

**TypeScript.** `sdk/src/names.ts` holds the same rule for `sendOnce`, `recall`, `payout` and `checkPayout`. `sdk/test/names.test.js` runs the table through all four, and 10 of its 16 cases failed before.
