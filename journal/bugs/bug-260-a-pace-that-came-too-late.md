# Bug 260: a heap that grew quickly kept the pace of a small one

**How it showed.** While attacking the fix of [bug 215](bug-215-a-collection-in-every-round.md). A process with a validator's settings made 300 MiB live as fast as it could, with garbage between. Its heap peaked at 606 to 1,731 MiB in four runs.
At a gentler rate it peaked at 384. It was not seen in a real validator.

**The cause.** A small heap may grow sixteenfold between collections. That share is set again only by a goroutine that runs some time after each one. Until then it applies to whatever has become live, such as a state that has just arrived.
Only `memory_mib` bounded that, and a validator with less memory than it says, or with 0 there, could have been killed as it recovered.

**The fix** (`validator/garbage.go`). While the pace is that for a small heap, the memory limit is at most 512 MiB. The runtime applies that by itself.

**The test.** `TestAHeapThatGrowsBeforeItsPaceIsSetAgainStaysSmall`. Without the fix the heap could grow to 1,836 MiB. The trial above then peaked at 479 to 995 MiB in six runs, since it also allocates during each collection.

**What it cost.** One or two more collections, if over 512 MiB become live before the pace is set again.

**The attack on the fix.** It was only read, and nothing was found.
