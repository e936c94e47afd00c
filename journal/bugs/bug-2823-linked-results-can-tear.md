# Bug 2823: a crash can tear results that cannot be replaced

Fixed by keeping the record apart from the report: see [payout-lists-the-good-cases](../payout-lists-the-good-cases.md).

**Found by** the developer of [bug 2732](bug-2732-a-payout-dropped-an-acl.md). It is open, and was shown only in a test, which cuts the file itself.

**How it shows.** The next run loses the torn rows' ids, if the ledger cannot be asked or has forgotten them.

**Cause.** A file that has a hard link, is mounted or is another user's cannot be replaced by a rename, so it is written in place.

**Left to try.** Keep the draft until that write is on the disk, and have the next run read it. It was not built, for lack of time. A run under the file's other name would not find it.

**Test.** `TestTheNextRunMendsResultsThatACrashTore` is marked.
