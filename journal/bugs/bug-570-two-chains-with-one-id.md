# Bug 570: two runs of `init` founded chains with one id

**How it showed.** A tester of the operator's tools found it, on real processes. He ran `kestrel init` twice, and brought the same keys each time. A payment that had been applied on the first chain was applied again on the second.
The runbook said to use an authority for one chain only, but a tool that sets up machines may run the command twice.

**The cause.** A chain's id is the hash of its genesis, and nothing in that was random but the keys that `init` drew.

**The fix.** If the authority is brought, the chain's name gets a random ending. Otherwise the authority is itself new.

**The test.** `TestTwoChainsWithTheSameKeysHaveDifferentIDs` failed before the fix. In the tester's case the second chain now answers `wrong_chain`.

**What it cost.** Such a chain's name is 13 characters longer, and a lost genesis cannot be made again by running `init`. Every node has a copy.
