# Bug 37: with one replica gone, two restarts leave four sound ones waiting (open)

**How it shows.** One replica is gone for good, and two others restart at once, or the power fails. The four that are left have lost nothing, but make no block until an operator starts the fifth, with an empty disk if need be.

**The cause.** A [gate](../boot-gate.md) opens when three running replicas vouch for it, or when all four others answer. Here only two run, and only three answer.

**Why it is not fixed.** A replica cannot tell that its disk is old. Say that replicas 1, 2 and 5 saved a block, while 3 and 4 lagged. Then 5 is cut off, and 1 and 2 restart on disks from before that block.
Two lost disks are within the promises. But replicas 1 to 4 now hold, and hear, exactly what they would if that block had never been proposed, 5 were gone, and 1 and 2 had only restarted.
Any rule that goes on in the second case goes on in the first, and loses a saved block that replica 5 still has. So no rule among those four can keep both promises, and the saved block comes first.

A fix needs knowledge from outside: a counter that no restore of a disk can turn back, or an operator's word that the fifth is gone. Starting an empty fifth is that word, and `/readyz` asks for it.

A second reader checked this argument, and agrees. Nothing that the four hold can differ between the two cases, since the block left traces only on the two disks that were turned back, and at replica 5.
Waiting for some time first does not help, because 5 may be cut off for any time.

The argument does assume that 1, 2 and 5 may save a block by themselves. The four could instead record that 5 is out, and not count it again until three of them had recorded its return. Then four reports would be enough.
But if 5 had only been cut off, and came back after 3 and 4 had died, three running replicas that reach each other would make no block. That is promised too, so this would only move the halt.

**The tests.** A marked test once demanded that the four go on. It was removed because of the argument above, and two tests assert the safe behaviour in both cases.
`TestFourReplicasNameTheFifthAndGoOnOnceItIsStartedEmpty` has the same faults as that one had. `TestFourReplicasDoNotGoOnWithoutAnEntryThatOnlyTheFifthHas` plays the case that looks the same.

**Marked again.** A model's record of clients met the halt on real processes, and it does break the promise that any minority may be lost. `TestFourSoundReplicasGoOnAfterAPowerCut` shows it on whole replicas and a simulated clock: none of the four serves after a minute, and all do once the fifth starts, with nothing lost.
A fix must bring knowledge from outside the four, or it fails the second test above.
