# Bug 364: a retry beside another key's orders paid again

**How it showed.** A tester of the clients found it, on real processes. A payment was saved and killed in one workspace. Its retry ran with a copy of the key in another, where some other key had once signed under the same file name, and paid again.

**The cause.** A directory that is in use follows no signpost, and a trace refused nothing while its own directory was there.

**The fix** is the rule of [bug 159](bug-159-older-orders-in-the-same-place.md). The retry is refused, and told where the order is.

**The test** is `TestARetryBesideAnotherKeysOrdersDoesNotPayAgain`.

**What it cannot do.** The two directories still do not share their orders, and each command says so. If the first command has ended well before the second has an order, the second is another payment, though they overlapped.
