# Bug 364: a retry beside another key's orders paid again

**How it showed.** A tester of the clients found it, on real processes. A payment was saved and killed in one workspace. Its retry ran with a copy of the key in another, where some other key had once signed under the same file name, and paid again.

**The cause.** A directory that is in use follows no signpost, and a trace refused nothing while its own directory was there.

**The fix** is the rule of [bug 159](bug-159-older-orders-in-the-same-place.md). The retry is refused, and told where the order is.

**The test** is `TestARetryBesideAnotherKeysOrdersDoesNotPayAgain`.

**What it left.** The two directories still do not share their orders, and the copy's commands say so. If the first command ended before the second had an order, both paid, though they overlapped. That was [bug 442](bug-442-two-directories-of-one-key-overlapped.md).
