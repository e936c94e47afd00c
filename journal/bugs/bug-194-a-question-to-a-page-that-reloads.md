# Bug 194: a test asked a page that was reloading

**How it showed.** On crowded cores, `TestTheWalletInABrowser` failed at its last line with "Inspected target navigated or closed".

**The cause.** The page reloads itself once it has forgotten its key. The test asks it a question every 50 ms, and took any error for a failure, even that of a question which the reload had cut short. The page did nothing wrong.

**The fix.** That one error counts as "not yet". The new page must still give the answer, within the same 30 s.

**The test.** It has none of its own, since the moment cannot be chosen. It was seen once.

A second person has [checked the change](../changed-tests.md#a-question-to-a-page-that-reloads-bug-194).
