# Bug 2822: a crash could tear results with an ACL

**Found by** the developer of [bug 2732](bug-2732-a-payout-dropped-an-acl.md), whose fix made it.

**Cause.** They were written in place, to keep the ACL.

**Fix.** The draft gets the old file's ACL, or loses one that it inherited, and is renamed. [Bug 2823](bug-2823-linked-results-can-tear.md) is what is left.

**Cost.** None.

**Test.** `TestNewResultsHaveTheACLOfTheEarlierOnesAndTouchNoByteOfThem` failed before. It replaces the case of bug 2732's test that demanded a write in place.
