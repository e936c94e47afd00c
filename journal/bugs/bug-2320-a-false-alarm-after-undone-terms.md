# Bug 2320: a restore that undid new terms raised a false alarm

**Found by** the tester who checked the record against each promise.

**How it showed.** A validator executed an epoch under new terms, and was paused. A restore undid the switch, and the same messages were sent again. On waking it said that a false history had won, and stayed unready.

**The cause.** It took the same start and inbox for the same epoch. A history depends on the terms too, and neither heads nor rulings gave those for a confirmed epoch.

**The fix.** Both now name the terms with the winner, and a claim is compared only with a winner of its own terms.

**The cost.** Eight bytes for each winner in a head. A ruling of an older replica names no terms, so it is still compared by its end alone.

**The test.** `TestNoClaimIsBeatenByOneOfOtherTerms` fails without the comparison. The tester's case no longer shows on real processes.
