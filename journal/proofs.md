# Models that have been seen to fail

**Problem.** The game, the tick rule and the boot gate were each argued in prose and searched at random. The gate's search missed seven of seventeen rules
that were taken out by hand. [proofs/](../proofs/README.md) now tries every order of events in small models, and says what each shows.

**Spin and z3,** because Debian has both, and a model compiles to C that does 300,000 states a second. We did not try TLA+.

**Keeping them small.** The first model of the gate played both rounds of probes, and had not finished five places after 5 million states. The first round
takes only nonces, so all that it does is void an attempt when a peer restarts before its second report. Modelling just that, and starting with a leader,
left 58,532. The first roster model gave every gate a round, and passed 6 million. A gate that knows of the newcomer is in no danger, and without those it has 132,324.

**One hole, found while writing the roster's model.** A key is replaced while one replica is cut off. Two others then lose their disks, which is a minority.
The first needs three reports, and gets them from the second, from the one that never heard, and from a thief with the old key, who serves it any log. Now only a report from
an open gate counts towards that quorum. That costs nothing, since the warm exit needs a running majority anyway. `WITHOUT_OPEN_REPORTERS` is the old rule.

**Wrong guesses.** Two rules could at first be taken out of the game's model with no theft. A window equal to the stall is still safe, since a lie's leaf has a rival, and gains
nothing, while only the proof is due. And two lies have too few moves to profit from filling blocks of three, so that rule is taken out with blocks of one.
