# Bug 606: a move showed no result, and a free withdrawal was charged

| how it showed | the fix |
|---|---|
| With the history on an older page, a new move was not shown, and so was made again. Twelve payments from strangers hid it too. | Signing turns to the first page, and scrolls to the move. The last move stays there for an hour. One that is not yet saved is on every page. |
| "Free $0.00" was a fixed text, though only the first in an epoch is free. | The choice shows the price that the review will. |
| The review said "Fee: None", and another withdrawal then took the free one. | An order is stored with the terms that were shown. The page checks them before it signs, and otherwise holds the order back, with a button that states the new price. |
| A move that was shown with no tip could bid up to $1.00, and an account could cost a quarter more than was shown. | Those limits are now what was shown. If blocks become crowded, a button offers to bid. |
| The explorer listed an overdraft as on the way, and `kestrel status --mine` as saved. | Both ask for the verdict on each withdrawal that is not settled. |

**The last cent.** If another machine took the free withdrawal after the page had signed, and before its move was saved, that cost one fee. No check by the page or by a replica could close it, since the fee is fixed only when the block is built.
The page now signs "free or not at all" among the move's [conditions](../conditions.md), and `TestAWithdrawalThatWasSignedAsFreeIsNotCharged` has lost its mark.

**The tests.** `TestAMoveShowsItsResultWhereverTheHistoryWas`, `TestAWithdrawalThatWasShownAsFreeIsNotCharged` and `TestNobodyIsPromisedATimeWhilePayoutsAreDelayed` failed on `1bacc1fe`.
