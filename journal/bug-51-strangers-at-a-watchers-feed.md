# Bug 51: strangers make a watcher's feeds unavailable while a replica hangs (open)

**How it showed.** [On a devnet](stealing-quotes.md), 95 of 240 feeds were answered `unavailable`. No answer was wrong.

**The cause.** A watcher fetches four feeds at once, in the order of arrival. A cursor that one replica has pruned is put to all the others, and that search waits 4 s or more for one that hangs.
It holds its desk meanwhile, so 64 such calls outlast the 9 s for which any call waits.

**The test.** `TestStrangersCannotKeepAFeedFromAWatcherWhileAReplicaHangs` is marked as expected to fail. It has the real client, stand-ins for the replicas and a simulated clock. With only the hang, or only the strangers, the feed is served.

**Why it is open.** No fix was tried. Passing over a silent replica could report a gap that is not there, which is worse. More desks would let strangers spend the watcher's share of a replica.
A search could give up its desk and wait for one of a second set, but the client does not tell its caller when a search begins.
