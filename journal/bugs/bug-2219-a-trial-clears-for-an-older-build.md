# Bug 2219: on a trial, an older build of an application clears its state

**Found by** the tester of edition 3, with `old-guide.sh`. Proposing 3fddd8af's swap after this one's, with no `--scratch`, wiped the pool. `show` said so. A real chain refuses to guess.

**Cause.** [On a trial](../keeping-scratch.md), a guest with no source name counts as another application after one with a name.

**Fix.** A trial clears unasked only for a guest that holds no address in scratch, and so can have no state there to lose. For any other it asks for `--scratch`.
Always asking would stop trials that replace the swap by a plain guest, as `stale-result.sh` does. A guest that computes the address in some unusual way is still cleared, which `show` says.

**Cost.** Going back to such a build takes a flag.

**Test.** `TestATrialClearsNoScratchForAnOlderBuildUnasked`. The script exits 0.
