# Bug 2644: the wallet's older page called lost payments final

**Found by** the tester of the clients, as a lead.

**How it showed.** Chromium showed an older page across a restore that lost about 100 blocks. The lost payments stayed on it as final.

**Cause.** The ledger refuses a cursor above its head as invalid. The page kept what it had until the chain reached that height again.

**Fix.** If the ledger refuses an older page's cursor, the wallet shows the newest page.
The first try caught only `Undone`. Its test passed, and the browser showed it to be wrong: reading back from a bare cursor is never `Undone`.

**Cost.** None.

**Test.** "leaves an older page that a restore has undone" in `sdk/test/wallet.test.js`, and the case in Chromium.
