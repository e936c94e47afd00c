# Bug 164: a refusal that outran its block held the call

**How it showed.** A tester of the ledger found it, on real processes. A follower's link lost packets, and was then cut. Calls of `Submit` stayed open for as long as the cut lasted, where the limit is 4 s.

**The cause.** Before it passes on its leader's refusal, a follower waits for the block that the leader named, to see whether an earlier copy was saved. That block comes by another stream, and the wait had no limit. A read waited likewise for its archive.

**The fix.** All three such waits go through one function, which gives up when a barrier would.

**The test.** `TestARefusalThatOutrunsItsBlockDoesNotHoldTheCall` failed before the fix. The tester's script passes with it.

**What it cost.** A replica that is over 4 s behind now sends such a caller to another.
