# Bug 2219: on a trial, an older build of an application clears its state

Open. The tester of edition 3 found it, with `old-guide.sh`. Proposing 3fddd8af's swap after this one's, with no `--scratch`, wiped the pool. `show` said so. A real chain refuses to guess.

**Cause.** [On a trial](keeping-scratch.md), a guest with no source name counts as another application after one with a name.

Refusing would stop trials that replace the swap by a guest without `kestrel.h`, as `stale-result.sh` does. Keeping would give such a guest the swap's state.
`--scratch keep` avoids it. `TestATrialClearsNoScratchForAnOlderBuildUnasked` shows it.
