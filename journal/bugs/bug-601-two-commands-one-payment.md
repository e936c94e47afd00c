# Bug 601: two equal commands both exited 0 for one payment

**How it showed.** A user paid two equal rows of a spreadsheet with `xargs -P2` and no reference. Both commands exited 0, and one withdrawal was made.

**The cause.** The later command was taken for a retry of the earlier, and joined its order. That was documented, but no script expects it.

**The fix.** [Only the command whose salt the payment bears exits 0](../payment-names.md). The other exits 3, names the payment, and says how to make a second.

**The test** is `TestAsManyPaymentsAreMadeAsCommandsExitZero`, with eight commands at once, of which four share nothing.
