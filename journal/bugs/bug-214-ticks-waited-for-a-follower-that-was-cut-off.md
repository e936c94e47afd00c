# Bug 214: ticks waited a second for a follower that was cut off

**How it showed.** The drill `chaos` failed with `no_ticks`, in the epoch in which a follower is made deaf. The leader logged that this follower's tunnel was too slow.

**The cause** is the fix for [bug 65](bug-65-a-relay-that-is-only-slowed.md), and not a busy machine. A turn was on a relay through that follower, so its marker never came back, and the round waited for the whole limit of 1 s.
That is half a block of the reference's, but ten of the drill's.

**The fix.** A tunnel has also failed once its marker has been away for two blocks, if its follower has echoed no account that is newer than that (`Rounds.Unheard`).
So a delay is still either given back or reported. Nothing changes where a block takes half a second or more.

**The test.** `TestARoundWaitsOnlyTwoBlocksForAFollowerThatIsCutOff`. `chaos` then passed, in one run on three crowded cores. Its failure was traced in the logs, and a run of that epoch alone did not repeat it without the fix.

**What it cost.** Where blocks are quick, a follower that stalls for two of them while it carries a turn counts as a failed way. Three of those in a term have the leader hand over.
