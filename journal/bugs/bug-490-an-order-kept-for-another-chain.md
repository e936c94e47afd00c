# Bug 490: an order that is kept for a command on another chain passes for the next payment

This is fixed, as the last section says. The rest tells how it stood while it was open.

No money is lost, and the command says that it made no second payment.

**How it shows.** The author of the fix of [bug 440](bug-440-anew-left-its-order-to-an-older-command.md) saw it by reading, and a test on real processes shows it. One key makes an equal payment on two chains.
The second command has a new copy of the key and no `--chain`, and the first ends while the second awaits its first answer. The next equal command on the first chain reports the old move, and makes none.

**The cause.** Until that answer, nobody knows the second command's chain. It may be a retry, so the order stays for it.

**The test** is `TestAnOrderIsNotKeptForACommandThatProvesToBeOnAnotherChain`. With `--chain` or `--reference` it cannot happen.

**Why the first command cannot do better.** It sees the same files and locks whichever chain the answer will name. To delete the order would pay twice if that is its own ([bug 362](bug-362-a-call-before-the-party.md)).
It could wait, but the answer may never come, and only a slow answer makes this likely. If the second command is killed unanswered, nothing ever tells the two cases apart, so no fix covers that.

**What we tried.** We built the one fix that was left: a second command that is answered deletes an equal order on another chain, if a success left that behind, no command holds it, and no other claim is left.
The test above then passes. But the order may also be owed to a command that leaves no claim there, and this case paid twice on real processes:

1. A retry with another home joins the first command, and is killed after that has succeeded.
2. An equal payment is made on the other chain, and deletes the order.
3. The retry is run again. The shop has $20, where without the change it has $10.

To pay twice is worse than the bug, so the change was dropped. An older command that fails later, and a first command that is killed in its last instant, need leave no claim either.
A safe form would need each of them to record beside the order that it is still owed, and a command that is killed cannot be relied on to.

## The fix

[The command no longer guesses](../payment-names.md). No order is kept for another command's sake any more. The proof is `TestACommandOnAnotherChainSwallowsNoPayment`.
