# Bug 2064: an alarm's file and a validator's memory had no bound

**Found by** the tester who played the known limits (rows H6 and L4). It has three parts, and the last is open.

## The alarm's file

A guest that mishandled money in every epoch grew `mishandled-deposit` by 92 bytes each time, since it had a line for each epoch. It now names the first 32, and then says that there are more. `reported-deposits` keeps the newest 4,096, and the log has all.
The cost is that a replay of older epochs brings back an alarm that was cleared. Folding them into a range would avoid that, but would hide a new loss after a restore.

`TestTheAlarmsFilesStopGrowing` failed before. Row H6 of `known.py` now exits 0.

## Later games went unplayed

Above three quarters of its memory a validator executed only the oldest unpaid epoch, so that [a thief's heads](bug-1052-a-thiefs-guest-fills-the-memory.md) could not fill it. With a window of 30 blocks, its claim in the second game came 30 blocks late, and the next three not within 60 of the start.

A closed epoch now waits for at most ten blocks, or a quarter of the absence budget, if more than one replica has sent such heads. That is time enough for agreements to make room. A thief has one key, so he still gains nothing.
Counting the heads' signers would not work, since only the leader signs.

The cost is that a validator which truly lacks the memory is now killed by the kernel, where it used to leave those games open to any lie.

`TestAValidatorThatIsShortOfMemoryClaimsInTheLaterGamesInTime` failed before. This was not played on real processes.

## Open: 32 pending epochs can need over 4 GiB

Each pending epoch has its own end state and checkpoints. A guest that changes a word in every 64 bytes of its memory, in each epoch, costs 105 MiB an epoch at 2^24 steps, where 4 GiB leave 96. The built-in guest does not do that.

| option | why it was not built |
|---|---|
| One allowance of checkpoints for all pending epochs. | It does not bound the end states. And [sparse checkpoints](a-guest-that-stores-much.md) make a proof take 0.5 s in place of 5 ms, which could lose the later games. |
| Keep them on the disk. | A validator never waits for its disk. |
| Drop later histories, and compute them again when asked. | Liars can ask about all 32 in each round. |

None of these was tried. A chain with such a guest needs validators with more memory. `TestAllPendingEpochsOfAnyGuestFitAValidatorsMemory` shows it, and is marked.
