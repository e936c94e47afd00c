# Bug 2422: naming a stolen key again gave it the rest of the quota

**Found by** the tester of the changes to seats, in the first fix of [bug 2105](bug-2105-lost-places-outlast-a-stolen-key.md).

**How it showed.** An owner who did not know of a theft vouched for the stolen key after a power cut. The thief burnt 16 bonds, and the next key could not claim.

**The cause.** Any rekey began a new share, though the key was the same.

**The fix.** Only a change of key does. It costs nothing.

**The test.** `TestNamingTheSameKeyAgainGivesItNoMorePlaces` failed before.
