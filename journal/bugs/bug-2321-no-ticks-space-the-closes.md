# Bug 2321: with no ticks, closes came to be spaced though every seat signed

**Found by** the tester who checked the record.

**How it showed.** With a fifth of the probes dropped, the longest wait rose from 4 blocks to 33 after 1,500 blocks.

**The cause.** The state before the recorded one is kept for a window of ticks, in which nothing is recorded. With no ticks the unrecorded epochs neared their limit, and the last closes were spaced.

**The fix,** in edition 4. An agreement lets that state go, if its epoch closed after the record. Every awake seat has then executed an epoch since, so none needs the older state.
A seat whose validator is recovering is awake and signs nothing, so it keeps its whole window of ticks.

A watcher, or a seat's second validator, may still be downloading. So the state also stays for a window of blocks, which is all that they get when every block is a tick, and until another record is waiting.

| option | why not |
|---|---|
| Count blocks in place of ticks | A flood stops the ticks and slows a download, so it could take the state from the only honest validator. |
| Take any agreement | A seat may have signed before it lost its disk. |
| Count each agreement as a tick | 300 agreements take longer than the 256 epochs that call for a record, so the closes would still be spaced. |
| Record, and keep every state until the ticks resume | The replicas' disks would have no bound. |

**The cost.** While there are no ticks, a watcher or a second validator whose download takes over ten minutes may have to start on a newer state. A chain on an earlier edition keeps the old rule until it is amended.

**The tests.** `TestAgreedEpochsCloseAtOnceThoughNoBlockIsATick` failed before. `TestTheOlderStateIsKeptWhileASeatMayBeFetchingIt` has a case for each condition.
