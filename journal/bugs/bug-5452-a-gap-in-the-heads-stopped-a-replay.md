# Bugs 5452 and 5453: a gap in the heads stopped a returning validator's replay

**Found by** a model's test on real processes. The script of [bug 5002](bug-5002-a-validator-that-stayed-behind-gave-no-vote.md) had not shown it, since its liars claim nothing, and so no longer pass the seat over.

**How it showed.** The only honest validator was passed over by a game, and returned on the link of [bug 5000](bug-5000-a-slow-seat-was-outvoted.md), which delays downloads by 30 blocks.
It gave no vote in 400 blocks, and liars took half of the escrow, in 3 runs of 4.

**The cause.** A head has only the newest confirmed epoch's header, and a validator replays only along an unbroken chain of headers from there. Any gap stops the replay until a download has filled it, and a newer gap begins that again.
A block that settles one epoch, and then its own in an appendix, made a gap. The other seats can have that in every second block, by passing on offers. And the download waited behind every older inbox, none of which could be executed without it.

**The fix (5452).** The validator works out the header that the oldest pending epoch will have, and uses it if the next head's hash bears it out. Epoch headers are downloaded before inboxes.
That order alone was not enough. With it, the validator voted on one more epoch in 300 blocks.

**The tests** are `TestABlockThatConfirmsTwoEpochsStopsNoReplay` and `TestAnEpochHeaderGoesBeforeOlderInboxes`.

**The cost** is one hash for each head that has a pending epoch.

**What is open (5453).** A missed head still makes a gap, and so does a block that confirms three epochs, which needs a wait of `pipeline_ticks` before it. That matters if gaps come more often than a download takes.
The replay could go on along the headers that an earlier head has named. But that head may be a thief's, and the alarm and the checks read the same headers, so each use needs to be gone through. `TestAMissedHeadStopsNoReplay` is marked.
