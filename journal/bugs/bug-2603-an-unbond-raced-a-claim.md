# Bug 2603: `kestrel unbond` lost a race with the seat's claim

**Found by** the tester of the core, with `unbond.py race`.

**How it showed.** Run just after a close, the command was refused as `locked`, though edition 4 lets a seat resign.

**Cause.** It named the stake's amount unless a bond was locked when it looked, and the seat claimed before the block.

**Fix.** On that refusal it asks for the whole stake, under the same reference. So only one of the two orders can be made.
Always asking for the whole stake is simpler, but then no receipt or feed would [give its sum](bug-2423-the-whole-stake-was-shown-as-dollars.md). An order from `--print` can still be refused, and is then printed again.

**Cost.** One more block, in that race.

**Test.** `TestAnUnbondResignsIfTheSeatClaimsJustAfterItLooked` failed before. The script exits 0.

## Bug 2604: the advice to a resigned seat failed

The same tester found this, with `unbond.py undo`. `/readyz` said to run `kestrel bond`, which stakes a whole further bond, and was refused as `no_funds`. Any amount undoes a resignation once the stake covers the bond.
It now says to stake what is lacking, or a cent. `TestASeatWithNoBondIsUnreadyUntilItIsToppedUp` checks those words.
