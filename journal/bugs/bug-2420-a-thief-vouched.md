# Bug 2420: after old disks were put back, a thief ended the wait and had a lie agreed

**Found by** the tester of the changes to seats. The fix of [bug 2204](bug-2204-an-outage-with-no-beacon.md) had made it, and no release had it.

**How it showed.** An owner's key was stolen after an image was taken, and the honest party took another seat. The image was put back. The thief vouched for the old seat, and a lie was agreed within 5 blocks.
In a second form, he replayed the owner's own word from the lost blocks, which had named no block.

**The cause.** The wait after an outage is there because the ledger's list of seats and keys may be stale. Vouching let the keys on that list end it.

**The fix.** Vouching is gone, and so is the roll's word for an outage. Refusing an order that names no block would have mended only the second form. Asking for a defender, or for no vacancy, still trusts the stale list.

**The cost.** Bug 2204 is open again. It delays payments, where this lost money.

**The test.** `TestNoOwnersWordEndsTheWaitAfterAnOutage` failed before.
