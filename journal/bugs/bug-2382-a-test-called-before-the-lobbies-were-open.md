# Bug 2382: a test called before the lobbies were open

**Found by** CI, where `TestASeatWhoseKernelWillNotSendItsBadgeIsTold` once got no answer in its 4 s.

**Cause.** The test shuts the common listener, and makes one call with a badge. It took a served call to mean that the port was ready. But the port serves while it opens its lobbies, and only then tells the kernel the badges.
A SYN that comes sooner goes to any listener. If that is the shut one it is dropped, and TCP sends it again without the badge.

| on real sockets | failed |
|---|---|
| as it was, with the times logged | 2 of 800. Each had called 3 to 5 ms before the kernel was told. |
| the opening of lobbies held up for 100 ms | 3 of 10, each likewise |
| the same, but the test waits for the lobbies | 0 of 20 |

**Why the test was wrong.** A replica has that gap only as it starts, and a validator calls again, where the test calls once. The other tests of lobbies [had the same fault](../changed-tests.md#the-lobbies).

**Fix.** The test waits for the lobbies. Its one call and its 4 s are unchanged.
