# Bug 153: a second link to a key lost the way to its orders

**How it showed.** By reading the fix for [bug 202](bug-202-orders-went-with-a-links-target.md), and then with real commands. In two layouts, a command paid again despite its `--reference`.

- The key lasts, and each release has a link to it. The orders lie in the first release. Once that was deleted, a later link started an empty directory.
- Two lasting links name a key that is made anew. If the second was the first to be used afterwards, it started an empty directory.

**The cause.** A later link found the orders only through the target, and took a broken way there for a key that had never been used.

**The fix.** A later link gets its own link to the orders when it first signs. A command refuses to sign if the target's link to them is broken, as it already did for its own.

**The tests.** `TestACommandRefusesOnceTheOrdersHaveGoneWithAnEarlierLinkToItsKey` and `TestACommandPaysOnceUnderTheSecondLinkToAKeyThatWasMadeAnew` each paid twice before the fix.

**What it cost.** Whoever deletes the release that holds the orders must put them back, or delete the broken link, before the key signs again. `--orders-dir` avoids that.

**What it cannot do.** A link that has never signed knows nothing of orders whose target has been made anew. It is then like a copy of the key.

**The attack on the fix.** On real processes, such a link paid twice. That is [bug 304](bug-304-orders-were-found-by-a-files-name.md), whose fix finds the orders by the key's address and chain.
