# Bug 2011: a move paid a fee that its signer was never shown

**Found by** the tester who kept the record, as row M7. A payment that was signed at a fee of 1 cent paid $1 after a switch. A provider also went on buying under an epoch of 15 million blocks.

**Cause.** A move does not name its fee.

| option | verdict |
|---|---|
| A signed limit on the fee | It takes the last bit of a move's options, and replicas of earlier releases would refuse every such order. |
| Charge the old fee to any move whose expiry allows that it was signed before | It needs an edition, and fresh moves would not be charged by the terms in force. |
| **Go by the block that the signer saw** | Chosen. Orders name one already, and it fixes the fee that was shown. |

**Fix.** The ledger remembers the block that raised the fee, for a move's lifetime. It refuses as `fee_raised` a move that is not free and names an earlier block, and a sale that was quoted at one.
Blocks hold no conditions, so this needs no edition. A payment with a reference that 3fddd8af had printed before a switch was refused after the upgrade, and without the upgrade it was saved.
What 3fddd8af prints with no reference names no block, and still pays the higher fee. Refusing by the expiry would also refuse fresh moves that name no block, for up to a lifetime after each rise.

**TypeScript and the page.** An order stores the fee under which it was prepared, and keeps its old block once that has risen. `sendOnce`, `send` and `payout` renew nothing under a higher fee, and the page stores no move whose fee has risen since it was shown (`sdk/test/orders.test.js`, `sdk/test/wallet.test.js`; both use stand-ins for the ledger).

Row M7 signs by hand and names no block, so it still pays the new fee, and exits 1.

**Below edition 5 that remains** for such an envelope. One that was signed before the rise has the very same bytes as one that was signed after it with a shorter life. So whatever the ledger does to the first, it does to the second.

| for both | what it breaks |
|---|---|
| Charge the new fee, as now | The first pays more than it was shown: at most ten times as much, or $1. |
| Refuse them | Programs that follow 3fddd8af's docs fail for 17 to 33 minutes after each rise, and their paid withdrawals with them. |
| Charge the old fee | The second is not charged the fee in force. It also takes an edition, which the chains of those programs lack. |

Naming a block avoids it, and this release's clients do.

**Edition 5 takes the third row.** A move pays the lowest fee that was in force at any block at which its expiry allows that it was signed. The expiry is in the block, so replay needs nothing new.
Refusing was the first plan. It would have turned away every hand-signed withdrawal with a short life for up to 33 minutes, and the few that are in flight in the scenario `amend-fees`, which must save all of its load.
Charging the old fee only to moves with no reference, and refusing the others, would have needed both mechanisms.
The price is that a rise reaches our clients' orders half a lifetime late, which is 17 minutes after a notice of a week.
An envelope whose expiry lay more than a lifetime ahead when it was signed is refused as `far_expiry` until later. Nothing shows when that one was signed, so it pays the fee of the time for which it is dated.
`TestAMoveThatNamesNoBlockPaysNoFeeThatRoseAfterItWasSigned` failed before, and passes now.

**Cost.** A snapshot has a new section for one lifetime after a rise, which an earlier release cannot read. A rise that only an earlier release's snapshot covers is [mostly worked out](bug-2649-an-old-snapshot-hid-a-rise.md).

**Test.** `TestAMoveNeverPaysAFeeThatRoseAfterItsSignerLooked`.

**The provider** compared only the guest, so it bought under an epoch of 15 million blocks. It now stops, from a quote's lifetime before the switch, for each constant that differs from the genesis's and is not in `approved_constants`, but for the fees and `rules` ([design](../what-a-provider-buys-on.md)).
In row M7 it was owed $49.90, and now buys nothing. `TestAProviderBuysUnderNoConstantThatItHasNotApproved` and `TestNoQuoteOutlastsAShortNotice` cover it.

**The clients.** In Go an order keeps the fee that it was prepared under (`TestAnOrderIsNotSignedAgainPastARiseOfTheFee`). `TestTheWalletPaysNoFeeThatRoseAfterItWasShown` plays a real amendment against the page.
