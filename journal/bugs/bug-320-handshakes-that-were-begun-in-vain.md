# Bug 320: handshakes that were begun in vain still starved a leader

**How it showed.** In the attack on [bug 175's fix](bug-175-liars-depose-a-starved-leader.md). With three copies of its test and five replicas on two crowded cores, it failed in 37 runs of 90, and under the race detector in 59 of 60.

**The cause.** A follower began a handshake for every relay at once, and gave them all up a moment later. That work used up the time that was left for the strands.
By reading, a trunk that was not yet there would also have waited behind the crowd, and a tunnel looked for it only once after its handshake had become slow.

**The fix** is in `consensus/trunk.go`. Only eight handshakes with a near peer are under way at once. A tunnel that finds them taken goes on the trunk after 400 ms, unless it has opened by then, and it keeps looking if there is no trunk yet.
The wait for a turn counts against the same limits as before, so liars who fill the queue cannot keep a seat out unreported.

A peer is near if the kernel has seen a round trip of at most 20 ms on its trunk. A far one has no such limit, since a queue would let liars drive it onto its trunk though the leader were idle. See [bug 321](bug-321-liars-on-a-cold-trunk.md).

**The test.** `TestACrowdOfRelaysBeginsFewHandshakesWithANearLeader` counted 100 handshakes before the fix. Bug 175's test is unchanged.

The old and the new code then ran that test side by side. On moderately busy cores neither failed, in 71 and 80 runs, of which 31 and 40 were under the race detector. On overloaded ones the old failed 19 times in 34, and the new 8 in 28.
Under the detector both failed nearly always once the process got about a quarter of a core, since the strands alone then need more than the 2 s. So `.ci/race` now runs the two tests of a starved leader with no other package beside them.

**What it cost.** A crowd of relays reaches the trunk sooner. A far peer behind a proxy that ends TCP nearby is taken for near. No format changed.
