# Bug 2150: the page repeated a refused move that was made after all

**Who found it.** `TestAPaymentThatThePageCalledRefusedIsMadeOnceHoweverItIsRepeated`, while bug 2029 was being fixed.

**How it showed.** That test's forger hides a saved move from `Move`, and not from `Lookup`. Once the page asked by `Lookup`, it found the move, and the user's repeat paid a second $10.

**The cause.** The page says that sending a refused move again cannot make it twice. That held only until it learnt that the move was made. An equal move was then a new payment, with no question. It takes no forger, since anyone who saw a refused move can send it.

**The fix.** The form asks for a tick if the last equal move was called refused, and then made without the user's asking. The page also asks by `Move` again, which is one query.

**The cost.** One question after such a move, even if the next is meant.

**The test.** `TestTheWalletAsksBeforeItRepeatsARefusedMoveThatWasMadeAfterAll` failed before.
