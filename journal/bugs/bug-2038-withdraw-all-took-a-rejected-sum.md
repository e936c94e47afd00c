# Bug 2038: `withdraw all --anew` took a rejected sum

**Found by** the tester of the clients and connectors.

**How it showed.** After a rejected try of $100, `withdraw all --reference sweep --anew` withdrew $100 of $970, and exited 0.

**Cause.** A name kept the amount of its first move, even a rejected one.

**Fix.** It keeps the amount of the move that the name means, unless that has failed and is being replaced. Then it takes the balance. `withdraw all` matches a saved withdrawal of any amount, so two machines that saw different balances report one payment.
If the rejection becomes known only after the amount was chosen, the command stops and asks to be run again.

**Test.** `TestAReplacementOfAllWithdrawsWhatTheAccountNowHolds` failed before.
