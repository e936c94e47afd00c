# Bug 5381: a payment that was retried in another browser was made twice

**Who found it.** A model's reading. The tests below first showed it: the command paid again what the page had paid, and two browsers paid $14 for $7.

**The cause.** The page drew a random reference, and knew of equal payments only from its own storage.

**The fix.** It derives the reference from the move, as the command does, and follows the equal payments from one to the next. It warns of those that it did not make, and looks again as it signs. [The design](../references-of-the-page.md) has the other options, and what is left.

**Tests.** `cmd/kestrel/pageelsewhere_test.go`.

**What it cost.** A page of the feed, and one query more than there are equal payments, for each move that is typed and again when it is signed. A command with no `--reference` now exits 3 after an equal payment by the page.
