# Bug 428: one refusal had two wordings

**How it showed.** `TestAForgedChainIDDoesNotHideAnOrder` failed once on crowded cores, and a developer noticed. The command refused, as it should, but did not say that two chains had been named.

**The cause,** by reading. A client that has met one chain can learn of another from an answer, or from a replica that refuses its header. Which comes first is a race, and only the first had those words.

**The fix.** Both have them.

**The test** is unchanged. We could not make it fail at will, so it was not seen to fail without the fix and pass with it.

**What it cost.** Nothing.
