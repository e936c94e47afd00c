# Bug 3500: a failing move ended every read

It loses no money, and `fb3032d8` has it too.

**How it showed.** On a crowded machine, three tests of the wallet page failed while they cut off `Submit` alone. The page said that the ledger did not answer, and a withdrawal expired that it should have ordered again.
Hedging was new, so it was blamed. That was a wrong guess: a trace of the page's requests showed reads that ended with the move's error.

**The cause.** When any call failed, the TypeScript client ended all its calls to that replica. A move that every replica fails goes round them all, pauses for a tenth of a block, and goes round again.
So no read that took longer than that pause was ever answered. On an idle machine a read takes 10 ms, and the tests passed.

**The mend.** A failed call sends new calls to the next replica, and ends no other. The probes still end those of a replica that is silent or does not serve.
The failing move can bring the client round to a silent replica each time, so a call that was ended there also moves the client on.

**Tests.** In `sdk/test/siblings.test.js`, on a simulated clock, a read of 300 ms had no answer in 10 s, and now takes its 300 ms.

The client's test of a paused replica and a killed leader, whose orders last 3 s, failed once with the mend: an order expired, on three cores that also ran the linter and other tests. It then passed four times of four with the mend, in 4.9 to 7.1 s, and four of four without, in 4.8 to 7.2 s.

The Go client had the same design. That is [bug 3700](bug-3700-go-ended-every-read-too.md), which also explains the test that failed.
