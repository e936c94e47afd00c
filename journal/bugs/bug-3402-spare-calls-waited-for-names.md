# Bug 3402: spare calls waited for names

**Found by** reading. It had been stated as a limit of [recalls](../recalls.md).

**How it would show.** A validator's name server takes 2 s to answer. An attacker who cuts three replicas for half a second then keeps it out of the next round, as often as he likes.

**Fix.** A spare call goes to the addresses that were last found. Ordinary calls still look the name up, so a replica that has moved is found. A path that drops UDP still needs the name server.

**Test.** `TestASpareCallNeedsNoNameServer`, which failed before.
