# Bug 2178: a disk that hangs at a start keeps the seats' port shut (open)

**Found by** the tester of the operator's tools, with `hung-disk-at-start.sh`. [Bug 833](bug-833-a-slow-disk-kept-the-ports-shut.md) had left it.

**How it shows.** A wiped validator reaches only one replica, whose archive hangs and which is restarted. It gets nothing in 40 s. With the same hang and no restart it is ready at once.

**The cause.** The ports open after the archive and the log. The links that bring heads and parts run over the consensus member's transport, and take their roster from its log. The member opens only on a ledger that stands at its saved position.

**Why it is open.** No fix was built. Two were thought through.

- Run a stand-in on an empty disk in memory until the real one answers. Its peers would count it as a lost disk at the boot gate, where operators consent to losses. That risks data for the sake of availability.
- Take the transport and the roster out of the member, and let the heads' teller and the supply of parts run before there is a ledger. That is the right fix. It changes who vouches for replaced keys during a start, so it needs the tests with a thief, and there was no time for it.

**The test** is `TestAWipedSeatGetsTheStateFromAReplicaWhoseDiskHangsAtItsStart`, which is marked as expected to fail.
