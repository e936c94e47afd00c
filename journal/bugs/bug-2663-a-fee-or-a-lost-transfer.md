# Bugs 2663, 2664 and 2666: a fee, or a transfer that went astray

Overruled by [a later decision](../stated-guests.md).

**Found by** the tester of the watchers' fixes, on real processes. Its verdicts: [bug 2254](bug-2254-fee-raised-an-alarm.md) was fixed only for fees that go to an account, and its cost was a bug. The journal of bug 2272 implied that a guest which pays every transfer to one account is caught, but that held only if this account sent it.

| bug | how it showed | cause |
|---|---|---|
| 2663 | A guest kept a cent of each transfer outside the balances. A transfer of one cent raised the lasting alarm, which `3fddd8af` does not. | A fee had to leave the sum of the balances alone. |
| 2664 | A guest paid every transfer to account 0. $5,000 was called accepted, with no alarm. | Whatever other accounts gained counted as a fee. |

**Fix of 2663.** If the sum fell, the watcher has the same sender send $100 more, on a copy of the guest. It believes in a fee if the recipient then gets something, and the guest again keeps at least the first amount.
The second condition keeps the alarm for a guest that loses just one amount. Such a guest still raises the alarm if it refuses the larger transfer, or takes no fee from it, or all of it.

**Fix of 2664.** The alarm needs proof, since a false one stops all deposits. On copies, the guest must take $100 more and $1,000,000 more and give the recipient nothing. Two transfers to different strangers must also leave the same memory, so that nothing says who is owed the money.

**Not chosen.** The probe of $100 alone. It would accuse a guest with a higher fee, one that forwards a recipient's money, and one that holds transfers in an account until they are claimed. The documents allow all three.

**Cost.** An accepted transfer that gives its recipient nothing runs one more message under a usual fee, and at most four, of at most 16,384 steps each. That was not timed.

**Test.** Four of the nine guests of `TestAFeeIsToldFromATransferThatIsLostOrDiverted` failed before.

**Bug 2666 is open.** A guest that diverts only some transfers, or that leaves the recipient somewhere in its memory, raises no alarm. It makes the same stores as one with a fee for that amount, or one that holds the money.
Only a guest that stated its fees could be told apart, and that needs a new contract. `TestAGuestThatDivertsOnlySomeTransfersRaisesTheAlarm` is marked.
