# Bug 482: a job with `--anew` that deletes its directory could leave its payment refused

**How it showed.** A tester who tried to break the fix of [bug 444](bug-444-an-order-left-in-a-directory-that-was-deleted.md) found it, on real processes, in 4 rounds of 4. A plain job began while an equal one with `--anew` ran. That one succeeded, and deleted its directory. The plain job was refused, and so was every later one for that payment, until the trace was deleted by hand.

**The cause.** The plain job reserved the order, so it was left for it. But `bequeath` did nothing for a command with `--anew`, so the trace held no copy.

**The fix** (`internal/ui/wallet/traces.go`). Such a command bequeaths too. And while a plain equal command lives, one with `--anew` passes a bequest by, as it does an order that is in use.
It used to take it, and succeed with no payment of its own.

**The tests** are `TestAJobWithAnewThatDeletesItsKeyLeavesNoPaymentRefused` and `TestAJobWithAnewPassesByAnOrderThatWasLeftForALivingJob`.

**What it cost.** If the plain job fails, the next equal command is taken for its retry, where it used to be refused.
