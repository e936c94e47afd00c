# Bug 545: a made-up epoch replaced the last claim, and hid a true alarm

**How it showed.** The author of the fix for [bug 390](bug-390-a-lie-took-the-seat-and-the-alarm.md) found it by reading, and a test on a simulated clock then showed it.
A lie took a validator's seat while it could call nobody. It next reached only the thief of a replica's old key, and executed an epoch that he had made up. Once it reached the true replicas, it raised no alarm.

**The cause.** A validator kept one claim, and each epoch that it executed replaced that, on anybody's word. With no seat, that claim is all that it can compare a ruling with.

**The fix** (`claims` in `validator/claim.go`). Each claim notes whose heads named its inputs. It is kept beside later ones until all of those have named a later claim's inputs, or most replicas have.
So a thief takes back only his own word, and holds one place for each key, however many epochs he makes up. A validator that is turned away inquires about every claim that it keeps.
A made-up claim does no harm there, since a true ruling has other inputs.

**What was rejected.** To keep just the claim before would not do, since the thief can make up two epochs. To drop the claims that rest on replaced keys would lose a true one, if the only replica in reach was honest and got a new key later.

**The tests.** All four cases of `TestEpochsThatAThiefMakesUpDoNotHideThatALieBeatTheTrueClaim` failed before. `TestAClaimCountsThoughTheOnlyKeyThatNamedItHasBeenReplaced` and `TestTheClaimFileOfAnEarlierReleaseIsRead` guard what already worked.
`TestAClaimIsKeptUntilThoseWhoNamedItHaveMovedOn` covers the rule. Nothing was run on real processes.

**What it cost.** The file `claim` has more records after its first, which is unchanged. So each release reads the other's file, and `diskFormat` stays, since raising it would lose every alarm and claim.
The file is synced up to once for each replica in an epoch, and not once in all. A validator with no seat makes one more inquiry for each earlier claim, and as a rule has none.
One that hears only a minority of the replicas may keep an old claim for long. If a lie beat that and it later loses its seat, an alarm that was cleared can be raised once more.

**What it leaves.** If only the stolen key ever named the true epoch, its thief can still replace that claim. He could as well have kept the epoch from the validator, so that stays with bug 390.
A new claim is also written without waiting for the file to be read, so that a file which cannot be read does not stop all later ones. A read that stalls for as long as the thief's epoch takes may therefore find the true claim gone.
