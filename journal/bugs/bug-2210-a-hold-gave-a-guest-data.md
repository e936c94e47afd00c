# Bug 2210: a hold gave data to a guest that was approved without any

**Found by** the tester of edition 3, with `hold-gives-data.sh`. 3fddd8af left a guest pending on a chain of `rules` 0. After the upgrade a user with $1 withdrew the escrow, as in bug 2101. No release had this.

**Cause.** The fix of bug 2000 has [a hold](../holds.md) raise such terms to edition 3. They then looked as if their guest had been tried and approved with data.

**Fix.** The hold also sets `no_data` in terms that were signed with `rules` 0, and replicas refuse data to that guest. So its calls are what the council approved.

**Cost.** Terms of edition 3 have one more optional field.

**Test.** `TestAGuestFromBeforeCallsHadDataGetsNone`, in its cases with a hold. The script exits 0.
