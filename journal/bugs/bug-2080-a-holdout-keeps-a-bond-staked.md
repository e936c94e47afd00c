# Bug 2080: a holdout keeps an honest bond staked

**Found by** reading, as row P4 of the known limits.

**How it showed.** While a seat held out, some epoch was always pending. The honest bond moved from claim to claim, and every unstake was refused as `locked`.

**The cause.** An unstake could take only what was free at that moment, and an owner had no way to say that it was leaving.

**The fix,** in edition 4. An unstake of the largest amount resigns. The seat makes no more claims, goes on defending those that it has, and each bond begins unbonding as it is freed. `kestrel unbond` sends that when part of the stake is locked.

| option | why not |
|---|---|
| Take any unstake of the whole stake, though it is locked | A program that gets `locked` today would give up its seat, and its money would come later than it was told. The drill `illegal` requires that refusal. |
| The same, but only while the bond has moved | A holdout who signs each epoch just before the next close keeps the bond locked without its ever moving. |
| A new kind of move | Every reader of blocks would have to learn it. No block can hold the largest amount, so that was free. |

**The cost.** A move's `amount` can now be 2^64 - 1. A resignation with a locked bond has no fee, since an owner may have nothing else. A second needs a stake in between, which has one.

**The tests.** `TestAHoldoutCannotKeepABondStaked` and `TestAStakeUndoesAResignation` failed before. On real processes `kestrel unbond` was refused 40 times before the fix, and now brings the whole bond back.
