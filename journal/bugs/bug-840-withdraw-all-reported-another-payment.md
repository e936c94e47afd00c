# Bug 840: `withdraw all` reported another payment as its own

**Seen.** `kestrel withdraw all --reference tuesday --wait --json`, on an account that Monday's sweep had emptied, exited 0 and printed Monday's withdrawal as paid. A script would book it twice. So it was with another `--to`.

**Cause.** On an empty account the command took itself for a retry, and waited for the account's last withdrawal, whichever that was.

**Fix.** It waits for that only if it may be a retry: it has no name, and the same recipient. Otherwise it reports the amount 0. A named one also looks for its payment again after it has the balance, since another machine may have made it between the two questions. No test covers that race.

**Test.** `TestWithdrawAllReportsNoOtherPaymentAsItsOwn` failed before, in both cases.
