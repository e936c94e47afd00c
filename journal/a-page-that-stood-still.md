# The page's renewal that failed once, and a second reading of three tests

By someone who wrote none of the changes.

## The failure

While [bug 2230](bugs/bug-2230-an-offline-page-renewed-a-withdrawal.md)'s fix allowed a gap of 25 blocks, bug 2231's test once ended with both withdrawals "not made". The bound then became 50, and the absence in bug 2230's test went from 45 blocks to 55.
We played both in Chromium, with a page whose bound could be set, and which noted its longest gap.

| test | bound | what we did | outcome |
|---|---|---|---|
| 2231's | 25 | nothing | passed |
| 2231's | 25 | The page's thread stood still for 3 s. | **Both "not made".** Its longest gap was 38 blocks. |
| 2231's | 50 | the same | passed |
| 2230's, away for 55 | 50 | nothing | passed |
| 2230's, away for 55 | 75, and none | nothing | failed both times, as it must |

**Cause.** A page that hears nothing for longer than its bound takes itself to have been away, and renews nothing. That is the safe side, and what it is meant to do. On the tests' chain 25 blocks are 2.5 s. A stall of over 5 s would still fail that test.

**The change of 45 to 55 is sound, but left the bound loose.** The test's own steps add blocks: with an absence of 45 it still passed under a bound of 50. So it cannot tell 50 from 55.
`sdk/test/wallet.test.js` now holds the bound to the block, with no clock.

## `N,007` became `N.00,007`

`TestATagColumnIsNeverPassedOver` and `TestAPayoutSendsItsRowsTags` check that a tag column is read and sent, with its zeros, and that `7` is another tag. They still do, so they are as strict for bug 1122.
Their old row is now refused on purpose ([bug 2023](bugs/bug-2023-a-payout-pays-part-of-an-amount.md)), since `1,007` may be one amount. No test said so of a tag that begins with zeros. `TestARowWithTwoReadingsIsNamed` now has that row.
