# Bug 2826: a failed `init` blocked its retry

**Found by** the tester of [bug 2820](bug-2820-an-init-replaced-a-genesis.md)'s fix, which made it.

**How it showed.** A daemon's directory was there beforehand, and the disk filled. The retry was refused, since a `config.toml` was in its way.

**Cause.** The refusal and the clean-up had different lists of files.

**Fix.** They share one. It costs nothing. What a killed `init` leaves must still be moved away by hand, since it looks like part of a cluster.

**Test.** `TestAFailedInitLeavesNothingInADirectoryThatWasThereBefore` failed before.
