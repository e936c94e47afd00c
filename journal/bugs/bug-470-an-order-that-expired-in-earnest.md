# Bug 470: a test's order expired in earnest

**How it showed.** Three developers saw `TestAForgedExpiryDoesNotMakeThePagePayTwice` fail beside other browsers. In the one failure that we read, the payment had not been made at all.

**The cause** was in the test, by inference. Its forger says that a saved payment has expired, and lets orders last only 2 s. A browser that takes longer to store and send one has it truly expire, and the page then rightly says "not made".

**The fix.** The page's order lasts 10 s. The test now also waits for it to have expired before it reloads the page, and still wants exactly one payment.

**What it cost.** The test takes up to 10 s more.
