# Bug 5240: a full guard stops calls, and a drain slows all traffic

This is open, as is the rest of bug 3782. A model's reading found it, and a model's test shows it.

**How it shows.** Once the unrecorded epochs hold all the steps that the guard allows, no tip gets a call in until a state is recorded. The aim is that a limit slows traffic, and never stops it.
Beside a holdout, an amendment's drain gives a block about 3,450 places, where 10,000 moves a second need 20,000.

**The cause.** Both are edition 5's rules of admission. The guard's weight tapers as it runs out, and its steps do not.

**What was weighed.** The pool could hand out the last steps more slowly. That would only move the stop, since no record need come for as long as the holdout lasts, and it would slow calls that now get in. It was not built.
The drain needs [several epochs to close with no game](../pacing-a-drain.md#the-options), which is a new edition.

**The tests.** `TestCallsGoOnSlowlyWhileTheGuardIsFull` and `TestADrainBesideAHoldoutSustainsTenThousandMovesASecond` are marked.
