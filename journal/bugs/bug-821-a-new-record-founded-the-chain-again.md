# Bug 821: a record that was begun late founded the chain again

**How it showed.** By reading the fix of [bug 743](bug-743-a-key-without-its-record.md), and then on real processes. That fix took any record with a certificate for the authority's own. But `kestrel certify` begins one if there is none.
So after one key was replaced without the record, as on any chain of an earlier release, `kestrel found` began a second history on empty disks.

**The fix.** `found` wants the certificate of generation 1 for every replica, which only a record from before the founding has.

**What is left.** Whoever certifies every replica again as generation 1, into an empty record, has done just what a first founding does. Nothing can tell the two apart.

**The test.** `TestARecordThatWasBegunAfterTheFoundingDoesNotFoundAChainAgain` failed before.

**What is left is marked** in `TestARecordInWhichEveryReplicaIsCertifiedAnewDoesNotFoundAChainAgain`, on real processes. `kestrel found` needs no `--again`, and one named payment is made in both histories.
