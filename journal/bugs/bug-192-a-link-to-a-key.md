# Bug 192: a key paid on another chain under the name of a link

**How it showed.** On real processes, in the attack on [bug 18](bug-18-other-chain.md). A key was pinned to one chain. Named by a symbolic link, it paid on another.

**The cause.** The pin and the open orders lie beside the key file, and that was found by its name alone. So each name also had orders of its own, and a retry under the other would not have found the first try.

**The fix.** The directory lies beside the link's target. It stays beside the link if one is there already, since that may hold an open order, or if nothing can be written beside the target.

**The test.** `TestAKeyKeepsToItsChainUnderTheNameOfALink` failed before.

**What it cost.** Whoever points a link at another copy of the same key must move the `.orders` directory with it.

**What it cannot do.** A copy of a key, or a hard link, is another file. It finds the orders only since [bug 304](bug-304-orders-were-found-by-a-files-name.md).

**The attack on the fix.** On real processes, the orders were lost with a target that did not last, and a command paid twice. That is [bug 202](bug-202-orders-went-with-a-links-target.md), whose fix keeps them beside the name that is used first.
