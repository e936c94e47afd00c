# Bug 740: a call's steps were counted twice

**How it showed.** A reader found one subtraction written twice in `pool/users.go`, where two changes had been merged. `TestAnEpochsLastBlockLeavesLittleToHashBeforeTheClaim` and `TestTheUsersLaneAnswersAsAPlainListWould` both failed.

An epoch's last block took half of the calls that it should. After a call of over half the limit, the count wrapped round and the limit was gone, so calls could delay the claim. No release had it.

**The fix** deletes the second line.
