# Bug 490: an order that is kept for a command on another chain passes for the next payment

This bug is open. No money is lost, and the command says that it made no second payment.

**How it shows.** The author of the fix of [bug 440](bug-440-anew-left-its-order-to-an-older-command.md) saw it by reading, and a test on real processes shows it. One key makes an equal payment on two chains.
The second command has a new copy of the key and no `--chain`, and the first ends while the second awaits its first answer. The next equal command on the first chain reports the old move, and makes none.

**The cause.** Until that answer, nobody knows the second command's chain. It may be a retry, so the order stays for it.

**The test** is `TestAnOrderIsNotKeptForACommandThatProvesToBeOnAnotherChain`. With `--chain` or `--reference` it cannot happen.

**Why the first command cannot do better.** It sees the same files and locks whichever chain the answer will name. To delete the order would pay twice if that is its own ([bug 362](bug-362-a-call-before-the-party.md)).
It could wait, but the answer may never come, and only a slow answer makes this likely. If the second command is killed unanswered, nothing ever tells the two cases apart, so no fix covers that.

**What is left to try.** A second command that is answered could delete the order. We worked that through, and did not build it. It would have to know that the order was kept for it alone.
But the order may also be owed to an older command that failed later, to one with another home, or to the first command's caller after a kill in its last instant, and none of them need leave a claim. A mistake there pays twice, which is worse.
