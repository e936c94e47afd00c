# Bug 2078: promises were dropped from the documents, and pages contradicted each other

**Found by** a reader who compared the documents of `1bacc1fe` and `3fddd8af`.

**Cause.** The manual was cut to a number of words. Sentences that seemed to repeat another page were promises that stood nowhere else.

**Fix.** These are back in the runbook: no failed order and no gap over 4 s in an upgrade; a follower that cannot forward; the alarm through power cuts and new keys; a false replica and a provider; TLS 1.3; closed and second tabs; pages that load nothing from elsewhere; a second backup at once; SIGHUP; any file of a replica; the life of quotes; withdrawals with no validator.

Of the twelve contradictions, those about the founding's copy and the notice went with bugs 2004 and 1841. The README now says where a flood can help a lie, and how long an exodus waits. The schema's comments, `params` and the commands' help now agree with the protocol.

**Not done.** The restored promises were not each tried again. That of 4 s is known to fail now and then, as part of bug 2080. "Lower calls wait at most 29 blocks" is back, but does not hold: that is [bug 2580](bug-2580-lower-calls-wait-38-blocks.md).

**Test.** `TestTheReadmeListsExactlyTheBugsThatAreMarked` holds only the list of known issues.
