# Bug 202: a key's orders were lost with the target of its link

**How it showed.** On real processes, in the attack on [bug 192](bug-192-a-link-to-a-key.md). A lasting link named a key that was unpacked anew, as one is into memory at each boot. A command with the same `--reference` then paid a second time.

**The cause.** That fix moved the orders from beside the link to beside its target, which may not last.

**The fix.** They lie beside the name that is used first. If that is a link, the target gets a link to them, so both names still share one chain and one set of orders.
If the orders have gone from the end of such a link, a command refuses to sign, and says why.

**The test.** `TestACommandPaysOnceThoughTheTargetOfItsKeysLinkWasMadeAnew` failed before. That of bug 192 passes unchanged.

**What it cost.** Whoever deletes the link's directory must keep the orders that are in it. Keys that one link names in turn share a directory of orders, and so a chain, as they did before bug 192.

**What it cannot do.** The orders still lie beside a target that was used first under its own name, or whose link is where nothing can be written. If that does not last, give `--orders-dir`.

**The attack on the fix** found two ways in which a second link to one key still paid again. They are [bug 153](bug-153-a-second-link-to-a-key.md).
A later one, on real processes, led to [bug 304](bug-304-orders-were-found-by-a-files-name.md). Since that, a command refuses to sign once the orders have gone with such a target.
