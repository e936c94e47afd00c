# Bug 2034: false figures and sentences on the pages

**Who found it.** The tester of the pages.

**How it showed.** A retry said $0.01 and took $1.01. The table has the rest.

**The cause.** The retry buttons, the speed cards and "All" each worked out a price by themselves, without the recipient.

**The fix.** They now use `preview`, with the real recipient.

| before | now |
|---|---|
| A retry left out a new account's price, or offered a free way that the ledger refuses. | Each button names the fee, the account and the most tip, and signs for no more. |
| "All" ignored moves under way and a new account, and gave 0.00 with no watcher. | It counts both. It says so if it lacks the balance or the address. |
| "Free $0.00" stood above "Fee $1.01", beside a fast price that could not be signed. | The cards are for the typed address. |
| A long tag pushed the fee out of the review, and overflowed the explorer. | It wraps. |
| A reload in an outage hid a pending payment. | Stored entries are drawn without the ledger. |
| "Nothing was sent" stood beside a paid withdrawal. | The form empties once its move is sent another way. |
| An epoch that a lie had won was "paid", and "Nobody disputed it". | Under an alarm, every confirmed epoch is "in doubt", since no field says which the alarm concerns. |
| The explorer's fee for a sale left out the buyer's share. | It gives the same sum as the wallet. |
| "Claim 2" won beside "Rival 2 refuted". | Rivals have letters. |
| Every review of Pay said that it opens an account. | Only one that does says so. |
| `Kes1` was told that a character is wrong, in Go too. | It is told that it mixes capitals and small letters. |
| A timeout read "[canceled] the operation timed out". | "The ledger did not answer in time." |
| A double click gave play money twice. | The button rests. |

**The cost.** One query a block for each recipient of an unmade move who has no account.

**The tests.** `cmd/kestrel/pagefigures_test.go`, `TestTheWalletGivesPlayMoneyOnceForADoubleClick`, and new lines in `TestEveryoneIsToldOfALieThatWon` and `TestTheExplorerInABrowser`. Each failed before. Four at first failed for the wrong reason, on a chain whose rules have no tags, and were run again on one that has. The test of crowded blocks alters the answers of `Rates`, and fills no block.
