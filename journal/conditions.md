# A named move signs what its sender relies on

**The problem.** Four ways of paying twice, or more than was shown, were left after [references](references.md): bugs [726](bugs/bug-726-a-forger-dates-a-retry-far-ahead.md), [820](bugs/bug-820-a-shorter-memory-paid-a-retry.md),
and the rest of [606](bugs/bug-606-results-unseen-and-fees-unshown.md) and [723](bugs/bug-723-a-replacement-outlived-what-it-replaced.md). They have one cause. The client decided from an answer that signing was safe, and the signature did not say so.
It stayed good though the answer was forged, or had since become false. Now the move carries what was relied on, and the ledger checks it. The rules are in [the API](../docs/api/pay-once.md#conditions).

## The options

| option | verdict |
|---|---|
| Sign the height from which the reference must be remembered, as bug 726 proposed | It guards only a try that comes after the first. A forger can date the *first* one ahead, and keep it, while the mend of [bug 722](bugs/bug-722-an-order-from-before-a-restore.md) orders another for today. |
| **Sign the distance to the farthest other try** | Built, as `retrySpan`. It is the same in both directions. The replica adds the lifetime, since the client knows that only from an answer too. Distances add up, so a store needs only the last try. |
| Sign the block's height and time of the move that a replacement replaces | Written, and taken out. It closed bug 723 alone, and left a machine with no file open to the forger. A time can also be guessed. |
| **Sign the hash of the newest block** | Built, as `seenHash`. Nobody can foresee a hash, so no machine can be made to sign for later, with or without a file. A restore also voids all that was signed after the blocks that it loses. Quotes have always done this. |
| A cap on the fee | A fee is a constant, and tips and the price of an account are signed already. Only "free" can change on the way, so one bit does. |

Each of the two catches something alone. Without the hash, a machine with no file signs for a forged date. Without the span, a true retry after the retention believes a forged or a shrunken memory. `pay.pml` fails without either, and so does the test of bug 726.

## What it costs

- **Blocks do not grow.** They leave conditions out, as they do signatures, so ids, stored data and the disk's worst case are as they were. An envelope grows by 40 bytes, and by 8 more for a retry.
- **The hash needs no call,** but one for each batch of a payout. The client already fetched a status before it bid. The replica has the last 30 hashes in memory. For an older one it reads one block, and keeps its header.
- A replica that is behind the block passes a barrier before it refuses. None of this was timed.
- We first forgot that a status has no head before block 1, and a chain's first payment failed. There the chain's id stands for the hash.
- A request that was printed before a restore must be printed again.

## What is left

- A machine that has nothing stored cannot know that it is retrying after the memory has passed. That is a limit, with its argument under bug 820.
- A forger can still say that an unnamed payment is saved, and the command then deletes its file. From there on it is such a machine.
- `Order.Sign` alone signs only the conditions that it is given, since it has no network.
- The model has no restore. Those cases are only tested.

## The tests that changed

[A second reader checked these](review-of-conditions-and-payouts.md).

| test | change |
|---|---|
| `TestAForgerGetsNoSignatureThatOutlastsTheLedgersMemory` | It demanded that no far expiry be signed, which no client can know. It now has the same forger on a chain that prunes, sends all that he got once the first payment is forgotten, and counts the money. It adds a machine with no file, and a forged memory at the true height. It is now a long test. |
| `TestAWithdrawalThatWasSignedAsFreeIsNotCharged` | Only its mark has gone. |
| The client's stand-in for a ledger that remembers | Its status has a head. |
| The checker | It excuses `not_free` and `unknown_block` only if the move signed that condition, and the second only if the run has no such block. It reports a move that was taken against either. |
