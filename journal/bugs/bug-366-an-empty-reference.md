# Bug 366: an empty `--reference` was no reference

**How it showed.** A tester of the clients found it, on real processes. Three commands with `--reference ""`, as a shell variable that is not set gives, paid three times.

**The cause.** An empty text also stood for a flag that was left out.

**The fix.** It is refused, at no other cost. The test is `TestAnEmptyReferenceIsRefused`.
