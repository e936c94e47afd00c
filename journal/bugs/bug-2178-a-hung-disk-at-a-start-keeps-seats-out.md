# Bug 2178: a disk that hung at a start kept the seats' port shut

**Found by** the tester of the operator's tools, with `hung-disk-at-start.sh`. [Bug 833](bug-833-a-slow-disk-kept-the-ports-shut.md) had left it.

**How it showed.** A wiped validator reached only one replica, whose archive hung and which was restarted. It got nothing in 40 s.

**The cause.** The ports open after the archive and the log.

**The fix.** Once a call to the disk has taken 4 s, or the start 30 s, the process runs a relay (`replica/relay.go`): a replica on an empty disk in memory. It gives up the ports when the real stores are open.

That had been rejected, since peers would count it as a lost disk at the boot gate. But they need not hear of it there. The relay keeps only its links and its seats' port, and refuses the log's streams and every request.
It learns of replaced keys from its peers' handshakes, as a replica with a lost disk does. The other design, links that run before there is a ledger, would have changed every start.

**What it costs.** While it relays, the process holds a second genesis and the recorded states in memory. Seats are dropped once, when the real replica takes over. A genesis or credentials on the disk that hangs still stop it, since it cannot know its chain without them.

**The tests** are `TestAWipedSeatGetsTheStateFromAReplicaWhoseDiskHangsAtItsStart`, which failed before, and `TestAReplicaWhoseDiskHangsAtItsStartDoesNotPassForAnEmptyOne`.

**What is still open.** Since [bug 2480](bug-2480-the-relay-took-a-replaced-key.md), a relay that cannot dial a majority links to nobody. With no disk to read, it cannot tell one sound peer from the holder of a replaced key, since their handshakes are alike.
`TestAReplicaWhoseDiskHangsAtItsStartRelaysThroughOnePeer` is marked for that.

**What was tried.** In `a511fc4d` one peer carried the relay's handshakes to the others. We thought that this trusted the carrier with nothing, but it chose who answered ([bug 2701](bug-2701-a-carrier-chose-the-majority.md)), so that was undone.

**Why it is left.** The test asks a relay that can read nothing to link through one peer, and bug 2480's test asks it to refuse a lone holder of a replaced key. The relay sees the same in both.
Only something new could tell them apart, such as a fresh statement of the roster that a majority has signed and one peer may carry. Three replaced keys could forge even that, as in bug 2701. Validators that reach any other replica are not affected.
