# Bug 313: a validator's status gave the span of the epoch before

**How it showed.** In the outside check of `d1fb93a`, with seed 31. For under 0.2 s the validator's status named epoch 3 with the span of epoch 2. So it had named two histories for one epoch, which broke the rule for P1. The true claim won both games.

**The cause.** The epoch comes from the newest head, and the span from the history that is held. That is dropped a moment after the head arrives.

**The fix.** The status gives a span only if it is of the epoch that it names. The rule is unchanged.

**The test.** `TestTheStatusNeverGivesOneEpochsSpanForTheNext` failed before. The fix cost nothing.
