# Bug 48: a full pool that expired at once made one block slow, and `sybils` failed

**The pool is fixed, and the scrub is paced.** Only runs of `sybils` can show whether a bid is still late.

## The pool

**How it showed.** [An attack on the pool](../stealing-turns.md) made one block take 0.96 s to build, with half a million moves. The game's clock stands meanwhile, so it cost time and helped no lie.

**The cause.** The pool takes in at most 65,536 moves between two blocks, but moves from many blocks can die in one. They may name one expiry. Or, which is this bug's twin, they may rely on one balance that a sale then takes.
The block took each out of two trees and two maps, and tried each void one against the rules first.

**The fix** (`pool/tidy.go`). A block clears at most 4,096 expired moves, and steps over any others. After 4,096 refusals it also steps over the moves of senders that have had one refused.
So the dead keep no live move out. The leader clears them between blocks, a few at a time, while the round's clock runs. It now also gives out a block's answers after the next round has begun.

**The tests.** `TestNoBlockClearsMoreExpiredMovesThanOneCouldTakeIn` and `TestNoBlockTriesAllOfACrowdThatOneMoveMadeVoid` fail without the limit. On crowded cores the second one's block took 2.1 s, and now takes 0.14.
`TestExpiredMovesThatAreLeftKeepNoLiveOneOutAndAreAnswered` and `TestTheLeaderClearsBetweenBlocksTheExpiredMovesThatABlockLeft` cover what is left behind.

**What it cost.** In such a crowd a sender hears `expired` a block or two later. Until then its dead moves hold their places and its money, so a new move may be told `busy`, which is not final.

**What remains.** Stepping over a move still costs a little. And a block still answers every quoted withdrawal that came since the last one, of which there can be 65,536.

## `sybils`

Its two published runs failed because a bid took two or three blocks. Their records were not kept, so we traced new runs, by how long before a block each bid that missed it had been sent. More than 250 ms fails.

On seven cores the scenario passed. Only one block was missed by more than 4 ms: block 63, by 110 ms. On five cores, as on a slower machine, block 63 was missed by 288 ms in one run, and blocks 32 and 61 by a second in another, which was being traced.

**The first cause.** Every replica scrubs its disk each 30 blocks, and until it has two snapshots each scrub orders one. Replicas that start together did all that in the same block, five times 44 MB, on the cores that also
had to take in 6,000 moves a second. Now each scrubs two blocks before the one numbered below it (`TestReplicasThatStartTogetherDoNotScrubInOneBlock`).

**The second cause.** The leader takes in nothing during a commit. After one that took 873 ms it built the next block at once, without bids that had waited for 855 ms. Now it first takes moves in for a quarter
of the time that it was away, and at most a quarter of a block (`TestABlockAfterASlowCommitLeavesTimeToTakeInWhatPiledUp`). That makes the block after a slow commit so much later, whatever the public sends.

**What is not fixed.** With a full pool each of the leader's garbage collections takes over a second of processor time. On too few cores that alone can still make a bid late.

**After both changes** the unchanged scenario was run once, on seven cores of a busy machine, and **failed**: one bid took two blocks. Block 55 was missed by 250 ms and block 53 by 207, and no other by more than 63.
Those are blocks in which single replicas scrub for the second time, and write their second snapshot. So the staggering moved the stalls, and did not remove them. That points to one replica's own scrub or snapshot holding up the moves that pass through it.

**The third cause.** Each step was then timed in the drill. A round of scrubbing hashed the genesis (110 ms of processor time) on one core and both snapshots (100 ms) on another, without a pause.
Encoding and saving the next snapshot took 110 to 500 ms more. Saving also copied each megabyte afresh, which doubled its garbage, and most snapshots started a collection.

**The fix** ([pace.go](../../internal/sys/wait/pace.go)). Whatever reads or writes snapshots, the genesis, blocks, tables or states in the background rests for 5 ms after each megabyte. One buffer serves a whole file.
`TestAScrubPausesWhileItReadsLargeSnapshots` failed before. It shows the pause, and not the bid. Encoding a snapshot, and reading the log, are not paced: a longer read of the log would more often meet a change of its files, and prove nothing.

**What it cost.** A round takes 5 s longer for each gigabyte, and rounds that take over 3 s are further apart, up to the five minutes that were always the limit. A replica that stops or copies a state can wait about a second for a snapshot of 44 MB.

**Another suspect is the drill itself,** as in [bug 220](bug-220-the-checks-crowd-delays-its-own-bids.md). Its users and its sybils share one process, with some 80 MB of stacks. In one run its collections came at blocks 32, 54 and 80,
close to the blocks that were missed above, and each took 3 to 22 s of processor time. In another, calls that had been timed as sent waited in that process for as long as a collection lasted.
Both runs were on four crowded cores, where calls were late between collections too, so they prove nothing about seven. `GODEBUG=gctrace=1` shows those collections beside the drill's progress.

## The attack on the fix

Someone else tried to have a move lost, answered twice, saved twice or wrongly called expired. In `TestEveryMoveOfACrowdGetsOneTrueAnswerHoweverFarTheClearingGets`, crowds expire and become void while
copies and other bids for their moves arrive, and the clearing stops part of the way. The pool held. It was not tried on real processes.

From reading only: the limit on void moves is kept for each sender. So a block still tries a whole queue of them if each has another sender, such as 65,536 stakes for the last seat.
That was later measured, in the pool alone and on crowded cores. 65,535 senders' payments became void as the price of an account rose, and the block took 0.3 to 0.56 s to build.
That is within the second by which a block may be held up. It needs over five million accounts, or a bond from each sender, and the crowd must be sent anew for each such block.
