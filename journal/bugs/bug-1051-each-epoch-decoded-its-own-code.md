# Bug 1051: each epoch decoded its own code

**What happened.** Decoded code takes four times its size, up to its last tile that is not zero, and each pending epoch had a copy. The thief of a replica's old key can name any terms to a validator that hears no true replica.
Terms with no image could call all 256 MiB code, which makes 1 GiB for each of 32 epochs.

Refusing those looked like enough. But one lawful piece, just below the balances, still cost 128 MiB for each epoch, which is 4 GiB in all.

| change | what it stops |
|---|---|
| Code must end below the balances, with or without an image. | A copy takes at most 128 MiB. |
| Epochs with the same code share it, through weak pointers. | One guest has one copy. |
| A head is refused if its pending epochs have different terms. No ledger has such epochs, since new terms wait for a record. | He cannot name a guest for each epoch. |
| An image's pieces are counted before they are fetched. | One image cannot take more than 32 parts. |

**Tests.** `TestAThiefsTermsDoNotCostTheirCodeForEachEpoch` weighs the heap, and each of its three cases cost about 134 MiB an epoch before. The dearest now costs 7. See also `TestAnImagesPiecesAreCountedBeforeTheyAreFetched`.

His guest can still [write to all its memory](bug-1052-a-thiefs-guest-fills-the-memory.md).
