# Bug 606: a move showed no result, and a free withdrawal was charged

| how it showed | the fix |
|---|---|
| With the history on an older page, a new move was not shown, and so was made again. Twelve payments from strangers hid it too. | Signing turns to the first page, and scrolls to the move. The last move stays there for an hour. One that is not yet saved is on every page. |
| "Free $0.00" was a fixed text, though only the first in an epoch is free. | The choice shows the price that the review will. |
| The review said "Fee: None", and another withdrawal then took the free one. | An order is stored with the terms that were shown. The page checks them before it signs, and otherwise holds the order back, with a button that states the new price. |
| A move that was shown with no tip could bid up to $1.00, and an account could cost a quarter more than was shown. | Those limits are now what was shown. If blocks become crowded, a button offers to bid. |
| The explorer listed an overdraft as on the way, and `kestrel status --mine` as saved. | Both ask for the verdict on each withdrawal that is not settled. |

**What is left.** A move cannot name the most that it will pay in fees. So if another machine takes the free withdrawal after the page has signed, and before the page's move is saved, that costs one fee of $0.01.
`TestAWithdrawalThatWasSignedAsFreeIsNotCharged` shows it, and is marked. No check by the page or by a replica can close it, since the fee is fixed only when the block is built.
A signed option, "free or not at all", would. That is a new rule of the ledger, so a stored chain could get it only by an amendment.

**The tests.** `TestAMoveShowsItsResultWhereverTheHistoryWas`, `TestAWithdrawalThatWasShownAsFreeIsNotCharged` and `TestNobodyIsPromisedATimeWhilePayoutsAreDelayed` failed on `1bacc1fe`.
