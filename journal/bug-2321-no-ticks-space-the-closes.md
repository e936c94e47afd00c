# Bug 2321: with no ticks, closes come to be spaced though every seat signs

Open. The tester who checked the record found it. With a fifth of the probes dropped, the longest wait rose from 4 blocks to 33 after 1,500 blocks.

**Cause.** The state before the recorded one is kept for a window of ticks, in which nothing is recorded. With no ticks the unrecorded epochs near their limit, and the last closes are spaced.

The tester proposes to let that state go once every awake seat has signed a later epoch. A watcher, a twin or a replica may still be downloading it then, and `proofs/guard` assumes the window. No fix was tried.
`TestAgreedEpochsCloseAtOnceThoughNoBlockIsATick` shows it.
