# Bug 2701: a carrier chose a relay's majority

**Found by** the tester of the ledger's fixes. The second fix of [bug 2178](bug-2178-a-hung-disk-at-a-start-keeps-seats-out.md) made it.

**How it showed.** Three keys had been replaced, and a replica started on a hung disk. One old key answered at one of its peers' addresses, and carried its handshakes to the other two, which ran elsewhere. The relay linked to all three.

**Cause.** With no roster to read, all that vouches for a majority is that it answers at the configured addresses. A carrier can lead anywhere.

**Fix.** Nobody carries handshakes any more. Nothing that the relay can read tells that carrier from a sound one.

**Cost.** The rest of bug 2178 is open again. It needs a hung disk and a cut at once, and admits no stranger.

**Test.** None of its own. The marked test of bug 2178 fails if a relay links through one peer again.
