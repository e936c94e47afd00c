# Bug 156: a key that came with an older copy of its orders paid twice

**How it showed.** By reading the fix of [bug 350](bug-350-a-key-that-is-unpacked-for-each-job.md), and then on real processes. Each job unpacked a key together with its directory of orders. One was killed after it had sent a payment, and was deleted. The next paid again.

**The cause.** Lost orders were noticed only by a command whose own directory was empty. Any other took them to have moved.

**The fix.** Whenever a signpost leads to no orders, the open traces begin to refuse their payments. If the orders have only moved, they are found, and a trace refuses nothing.

**The test** is `TestAKeyThatIsUnpackedWithItsOldOrdersDoesNotPayTwice`.

**What it cost.** One more link is read for each move.

**What is left.** If the older copy is unpacked in the very place of the lost orders, nothing shows that they have gone, and a retry without `--reference` pays again. It looks the same as an order that its owner has deleted on purpose.
