# Bug 2010: new terms took effect while the escrow was short

**Found by** two testers, with `amend-while-short.sh` and `terms-change-while-escrow-short.py`. A whole notice ran, and the fee rose a hundredfold, while no withdrawal could be paid.

**Cause.** The promise rested on no epoch closing during a shortfall. That is true only of an hourly chain.

| option | verdict |
|---|---|
| Pause every notice | A thief keeps the escrow short with the broken guest, and so blocks its repair. |
| Exempt any terms with a guest | A council adds a guest to its new fee. |
| **Exempt terms that change only the guest and the edition** | Chosen. |

**Fix.** The leader [pauses](../holds.md) any other notice while the escrow is short. It decides after the block's moves, since one of those can prove the page that shows the shortfall.

The old sentence cannot hold word for word beside a repair: replacing the guest during a shortfall is something taking effect during one. But those who withdrew in its notice keep the old guest, and no epoch of the new one closes until they are paid in full.

**Cost.** During a shortfall a council cannot replace itself or change a constant.

**Tests.** `TestWhileTheEscrowIsShortOnlyTheGuestCanChange` and `TestARepairTakesNothingFromThoseWhoWithdrewInItsNotice`. Both scripts now exit 0.
