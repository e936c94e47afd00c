# Bug 403: feeds and lists ended at the floor of whichever replica was asked

**How it showed.** A tester of the operator's tools found it, on real processes with no fault. Two replicas kept every block, yet `kestrel feed` gave only the last few events in 17 runs of 20.

**The cause.** Clients looked for a replica that keeps more only after `out_of_range`. A page that merely reaches the floor is no error.

**The fix.** When a page reaches a floor above 1, both clients ask every replica for its floor, all at once, and take the page from the one that keeps most. They remember the floors for 10 s.
They wait for nobody else once a replica with every block has answered. Otherwise they wait a second for a silent one, and not again until it has answered in time.
The search after `out_of_range` now begins with the replica that is known to keep most, so that a hung one does not hold up each later page.

**The tests** are in `client/floors_test.go` and `sdk/test/floors.test.js`. The lists ended early before the fix. The tester's script passes.

**What it cost.** On a pruned chain, a client that lists makes one small call to each replica every 10 s. If a replica hangs and none has every block, a client's first list takes a second longer, and so does each command that lists.
A replica that names a low floor and then gives no page costs 4 s, once a minute. A Node program may wait up to 10 s for its question to a hung replica before it exits.

**What is left.** If the replica that keeps more is down, or takes over a second to name its floor, the page ends at a higher floor, which it names.
