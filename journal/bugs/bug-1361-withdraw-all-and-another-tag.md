# Bug 1361: `withdraw all` still reported another payment as its own

**Seen.** After `withdraw all --to EXCHANGE --tag alice`, the same with `--tag bob --wait` exited 0, and printed Alice's $30 as paid. An unnamed command did so after a named one too.

**Cause.** The fix of [bug 840](bug-840-withdraw-all-reported-another-payment.md) compared only the recipient, and tags came later.

**Fix.** The command works out the reference that it would have given the account's last withdrawal, and compares that. This covers every field, and any that is added.
If the withdrawal before that one has been pruned, or another came between, a true retry reports the amount 0. It has then sent nothing, as it says.

**Test.** `TestWithdrawAllReportsNoOtherPaymentAsItsOwn` keeps its cases, and has gained some. Two of those failed before.
