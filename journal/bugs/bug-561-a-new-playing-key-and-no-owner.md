# Bug 561: a new playing key, and no owner in the settings

**How it showed.** A tester of the operator's tools followed the runbook's "Replace its playing key" on real processes, for a validator whose key owned its seat. The replicas turned it away, and a lie won 3 times of 3.
The last step also overwrote the key that held the stake.

**The cause.** A validator whose settings have no `owner` takes its playing key for the owner. The procedure did not say to set it, or to keep the old key.

**The fix.** The procedure now begins with those two steps, keeps a backup of the old key, and ends with a look at `/readyz`. `kestrel playing-key` prints the line that the settings need, and says not to overwrite the key that signed.
An operator who heeds neither is still turned away, and `/readyz` and `ValidatorSeatless` say so.

**The test.** `TestPlayingKeySaysWhichOwnerTheValidatorMustName` failed before. The new steps were followed twice on real processes in mid-game, and the honest side won both times.

**What it cost.** Three more lines on the command's standard error.
