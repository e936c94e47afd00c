# Bug 2732: a payout dropped its results' ACL

**Found by** the tester of the clients' fixes. The fix of [bug 2542](bug-2542-a-full-disk-erased-results.md) made it.

**How it showed.** After a rerun, the user whom the ACL named could not write the results, and the group could. A hard link kept the old results.

**Cause.** A new file took their place, with only their mode and owner.

**Fix.** Results with a hard link or an ACL are written in place, once the draft has shown that the disk has room. So are those whose draft inherits an ACL.

**Cost.** A crash can tear that write. Since [bug 2822](bug-2822-results-with-an-acl-could-tear.md), an ACL is copied instead.

**Test.** `TestResultsWithAHardLinkStayTheSameFile` failed before. The tester's case passes.
