# Bug 166: the wallet's page promised an overdraft

**How it showed.** A tester of the clients found it, in a browser. A withdrawal from an empty account was shown as "will be rejected". After twelve payments of a cent to that account, it was "on its way", with a time of arrival.

**The cause.** Withdrawals that have been crowded out of the feed's first page are fetched apart, and came without their verdicts. The page took the account's own withdrawal with no verdict for a sound one.

**The fix.** It asks for those verdicts too. While it has none, it says that the withdrawal arrives only if the account held that much.

**The test.** `TestTheWalletPromisesNoOverdraftThatOthersHaveCrowdedOutOfItsFeed` failed before the fix. The tester's script passes with it.

**What it cost.** One call to a replica and one to each watcher for each such withdrawal, repeated in each block until they are answered.
