# Bug 440: payments with `--anew` were swallowed while a new copy of the key looked for its orders

**How it showed.** A tester who tried to break the fix of [bug 362](bug-362-a-call-before-the-party.md) found it, on real processes with one replica paused. While a plain payment with a new copy of the key waited, three with `--anew` ran one after another. All four succeeded, and one was paid.

**The cause.** Every equal command left its order to one that was still looking, even if it had `--anew` and had begun later. Nobody held that order, so the next with `--anew` took it for that of a first try, reported it, and left it again.

**The fix** (`internal/ui/wallet/outsiders.go`). A command with `--anew` no longer heeds that lock. Instead, before its first call, the one that is looking reserves the one order that it would have joined, if there is one. That order is then in use, so `--anew` passes it by.

**The tests** are `TestPaymentsWithAnewAreMadeWhileACommandLooksForItsOrders` and `TestACommandThatLooksForItsOrdersJoinsJustOneThatWasRunningWithAnew`.

**What it cost.** The first command with a new copy reads the orders behind each of the key's signposts. If it reserves one for another chain, and that order's command ends before the call is answered, the next equal command there reports that move and makes no new one. That is [bug 490](bug-490-an-order-kept-for-another-chain.md), which is open.
