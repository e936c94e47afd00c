# Bug 3700: in Go too, a failing call ended every read

It loses no money, and `fb3032d8` has it too. It is [bug 3500](bug-3500-a-failing-move-ended-every-read.md) in the other client.

**The cause.** A call that failed ended all the client's calls to that replica. So did a stream of blocks, which TypeScript does not have.
A move or a stream that every replica fails goes round them all each tenth of a block, so no read that took longer was ever answered.

**The mend.** A failure sends new calls to the next replica, and ends no other call. Probes still end the calls of a replica that is silent or does not serve, and a stream that falls silent does too.
The failing call can bring the client round to the silent replica again, so a call that was ended there moves the client on.
A visit that has failed ends with its last call. Otherwise a client that has never learnt the block time would go on to probe each replica that it had left.

**Tests.** In `client/siblings_test.go`, on a simulated clock, a read of 300 ms beside a failing move or stream was not answered, and now takes its 300 ms. All four cases failed before.
The times for a leader's death were not measured again on real processes. A dead replica fails each of its calls by itself, so nothing waits for the probe there.

## The TypeScript test that failed once

"Pays each payment once while the replica in use is paused, and the leader is killed" had orders of 30 blocks, which is 3 s, and one expired on crowded cores.
The question was whether the client had used those 3 s, or the machine.

| experiment | result |
|---|---|
| the same workload and faults on a simulated clock, with elections of 50 ms to 4 s and answers of 2 or 50 ms: 36 cases | the worst order had used 15 of its 30 blocks |
| the old test, with only its own process stopped for 3.5 s of every 5 | it failed as it had, and then hung, since the other senders went on for ever |
| the new test, stopped in the same way | it passed, with 95 expired orders and 200 payments |

So the client is right, and the test timed the machine. A payment that expires, with a majority's receipt, is what `send` promises.
The first simulation showed 28 to 30 blocks left, and proved nothing: its faults came while every sender was between orders. They now come when orders are dated and not yet sent.

The test is now three. On real processes it orders again after a proved expiry, and the feed must hold exactly the 200 payments that were reported.
`sdk/test/faults.test.js` holds the client to 20 of the 30 blocks on a simulated clock. With `KESTREL_LONG`, on cores of its own, no order may expire, as before.
