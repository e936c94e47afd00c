# Bug 156: a key that came with an older copy of its orders paid twice

**How it showed.** By reading the fix of [bug 350](bug-350-a-key-that-is-unpacked-for-each-job.md), and then on real processes. Each job unpacked a key together with its directory of orders. One was killed after it had sent a payment, and was deleted. The next paid again.

**The cause.** Orders were taken to be lost only if the key's one signpost led nowhere, and only by a command whose own directory was empty.

**The fix.** Each trace names the directory of its order. If that has gone, and no order is found, the trace refuses its payment.

**The tests.** `TestAKeyThatIsUnpackedWithItsOldOrdersDoesNotPayTwice` fails without the fix. `TestOrdersThatMoveWithTheirKeyRefuseNoLaterPayment` guards against a false refusal.

**What it cost.** A move without a reference lists its key's traces. A trace's text is not synced, so a loss of power can leave it empty.

**What was tried.** The first fix closed every trace whenever the signpost led nowhere. A reviewer found that it missed a copy whose first orders still existed, and refused later payments once orders had been moved. Nobody has attacked the present one.

**What was left** was [bug 159](bug-159-older-orders-in-the-same-place.md), whose fix has taken the place of this one.
