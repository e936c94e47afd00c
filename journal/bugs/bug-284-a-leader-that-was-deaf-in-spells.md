# Bug 284: a leader that was deaf in spells kept the lead

**How it showed.** In the attack on [bug 29's fix](bug-29-a-leader-that-cannot-commit.md), in simulation. The leader heard nothing for 1.3 or 1.4 s in each 2.4 s, and four replicas were sound.
At 4 of 20 phases it stayed, and made 50 ticks in the time of 60 blocks. Promise 2 needs 56. No real process was run.

**The cause.** Raft checks for a majority once in each timeout, so a spell of up to twice that can pass. The leader knew that it was late. But it was late only while it was deaf, and it offered the lead only to a follower that it had just heard.

**The fix.** A leader that has just heard nobody chooses among those that it heard within two timeouts. That only chooses when to hold an election, which the model in `proofs/gate.pml` allows at any time.

**The test** is `TestALeaderThatIsDeafInSpellsGivesWay`, which failed before the fix.

**What it cost.** Such an offer may go to a follower that has since died. The next is made after a timeout. No format changed.

**What else was tried.** In 150 simulated runs, two replicas each had one of ten faults that came and went. All but this and two more made at least 75 ticks in the time of 80 blocks.
Those two made 68 and 73, with 8 and 19 elections. In each, one replica crashed again and again while another hung or lost entries in spells. They were not looked into.

**The attack on the fix.** Only read. The wider choice is made only by a leader that already has a reason to hand over and hears nobody, so it cannot depose a sound one. No hole was found.
