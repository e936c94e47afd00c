# Bug 2064: an alarm's file and a validator's memory had no bound

**Found by** the tester who played the known limits (rows H6 and L4). It has three parts, and some of the last is open.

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

## 32 pending epochs could need over 4 GiB

We had blamed guests that store more than `--timed-guest` allows. But one that keeps to it did not fit either.
The ledger admits only one full history's steps in all unrecorded epochs, so such a guest's checkpoints add up to 896 MiB however they are cut. Three other things were paid for again in each epoch.

| what each epoch had | now |
|---|---|
| Its own idle replayers, and 68 MiB of replayed stretches. | A validator has one `history.Cache` for all. |
| Room for 64 writes in the log of each tile that it touched, though most get ten. | A log's first slab grows as it fills. |
| In its end state, a new copy of each touched tile's list of changed words. | A version lists its own changes, and shares up to seven earlier lists. |

`BenchmarkAllPendingEpochs` cuts 2^32 steps into 32 epochs, stores over 128 MiB at the highest rates allowed, and proves 100 leaves of each epoch on 8 threads. These are single runs on two busy cores, with `GOGC=12`.
They leave out the inboxes and the rest of a validator.

| stores | code | heap, MiB | peak, MiB | 3,200 proofs, s |
|---|---|---|---|---|
| scattered, 1 in 400 steps | before | 4,818 | not taken | 15 |
| | one cache | 3,191 | 4,254 | 14 |
| | all three | 2,171 | 3,143 | 10 |
| in a row, 1 in 73 steps | one cache | 1,763 | 2,127 | 2.1 |
| | all three | 1,776 | 2,128 | 2.7 |

A chain whose guest is not timed is hourly, and has one pending epoch. The flag's description had spoken only of scattered stores, though its trial weighs every changed word. It now gives both rates.

**The cost.** The games share 1,024 replayed stretches, where each had its own, so more answers may need a replay. Reading a tile applies up to eight lists.

`TestReplaysCostNoMemoryForEachPendingEpoch` and `TestScatteredStoresLeaveRoomForAllPendingEpochs` failed before. On real processes, with light calls and no liar, each pending epoch cost 5.2 MiB before and 1.1 after. The full load was not played there.

## Open: a guest that is not what its founder stated

A guest that outruns its allowances can change a word in every 64 bytes of memory in each epoch. That still costs 99 MiB an epoch, where 4 GiB leave 96, and denser stores cost more.

| option | why it was not built |
|---|---|
| One allowance of checkpoints for all pending epochs. | It does not bound the end states, each of which can be 256 MiB of new bytes. And [sparse checkpoints](../a-guest-that-stores-much.md) make a proof take 0.5 s in place of 5 ms. |
| Keep them on the disk. | A validator never waits for its disk. |
| Drop later histories, and compute them again when asked. | Liars can ask about all 32 in each round. |

A chain with such a guest needs validators with more memory. `TestAllPendingEpochsOfAnyGuestFitAValidatorsMemory` shows it, and is marked.
