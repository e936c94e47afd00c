# The replica: what it answers, and how it stays up under load

> **Much of this has been replaced.** Seats' moves now come by [a port of their own](door.md). The turns and fair queues gave way to
> [one account for each host](public-port.md), and that port can speak TLS. Blocks are kept in [plain files](../damage.md), and not in Pebble.
> The rule for when a refusal is true still holds.

## When a refusal is true

**The problem.** A refusal such as `unbonded` or `no_funds` is a statement about the ledger, and the
replica that makes it may be behind. Even the leader may be: it can have been deposed, and a follower
can apply a block, and show it to a client, a moment before the leader does.

**Options**, compared on paper.

1. *Refuse from local state.* Quick, and wrong for whoever has just staked or been paid.
2. *Send everything to the leader.* Right, but keys cost nothing, so anyone could load the one
   replica that cannot be spared.
3. *Both, each with its own proof of freshness.* A replica that would refuse a whole envelope passes
   a read barrier and looks again. All else goes to the leader, where one goroutine admits moves,
   builds, and waits for the commit. It admits nothing while a block is in flight, and says nothing
   until the next block has committed, which proves that the state it judged by was the head.

We chose 3. The price is that a refusal by the leader takes as long as an acceptance, which also
slows whoever sends garbage. `TestAnIsolatedLeaderSaysNothingStale` holds both paths.

The ledger forgets a move when it expires, so a late retry would be told `expired` about money that
has moved. The archive keeps every user move's id, and is asked before and after the leader is.

## One stream to the leader, and an outcome that is not in the log

Followers forward on one stream each, in a queue that is fair by bytes, and not with a request a
move: tens of thousands wait at once, and one sender's 4 MiB must not stand before another's few
moves. The pool lasts one term. Whoever holds a client's call sends it again when the leader changes,
and the new leader waits a quarter of a block time before its first block, so that this block is
not a tick without them.

A log entry is a header and entries. Each replica computes the outcome anyway, to check the header,
and for a full lane of pages the outcome is the larger part (5.5 MB against 4.1).

## Blocks are the truth; the snapshot is a cache

The balances of 3 million accounts are 24 MB, too much to write at each block, and keeping them in
Pebble would put the disk inside the rules. So the ledger lives in memory, blocks and their indexes
go to Pebble unsynced (the consensus log keeps them safe meanwhile), and a snapshot is written when
replaying would cost twice as much as writing it. A snapshot that is missing or corrupt costs only a
longer replay. A wiped replica is sent the blocks that it lacks and a snapshot, and executes nothing.

## What broke under load

`KESTREL_LONG=1 go test ./cmd/kestrel -run FullLoad -v` runs five replicas with 3 million accounts,
40,000 waiting users, 200 followers, and 50 seats that each send all 1,563 pages of 200,000 payouts.
Its blocks hold 16,384 moves, eight times the reference. Every figure here was taken on 16 cores of
a 32-core machine that was busy with other work (load average 70 to 150), one run each. They show
what changed, and are no benchmark.

**Our first version collapsed.** With all five replicas and their clients in one process, blocks
took 6 to 12 s, leaders were deposed, and the test failed. A sixth of all CPU was in
`runtime.adjustsudogs`. In Go 1.26, shrinking the stack of a goroutine that waits on a mutex walks
the others that wait on it, so thousands of calls behind one lock make each collection quadratic.
And thousands of runnable signature checks stand in the same queue as Raft's heartbeats. Anyone could
have caused both from outside. So:

- Calls wait on channels, for *turns*. Checking and reading each use at most half the cores, and
  connections take turns, so a flood on one delays another by one call.
- One goroutine passes read barriers for everyone.
- The ledger's lock is never held while waiting for the disk.

We also moved the test to separate processes, so we cannot say how the gain divides between the two.

**Then the payouts were slow.** Building hashed all 78,150 pages for ids that nobody read, and
re-encoded each to learn its size; followers grew their buffers by doubling; and the test failed,
because starved clients took their replicas for silent and sent pages again.

| | before | after |
|---|---|---|
| building the block of 1,536 pages | 432 ms | 85 ms |
| building the next, which refuses 45,000 or more copies | 1,381 ms | 39 ms |
| from its building until one of 200 followers has it | 9.0 s | 1.3 s |

After that, a block of 16,384 withdrawals took 50 to 164 ms to build and 100 to 307 ms to commit. The
payout block committed in 349 ms, and the next was built on time. No replica's memory passed 1.3 GB.
Blocks go to followers in parts of 256 KiB, since ConnectRPC copies each message for each stream.

A variant of the test, not kept, had 400,000 payouts in one block (8 MB of pages), which passed too.
While 20,000 users waited, it killed the leader three times and paused it once, about 1.7 s after a
block. The gaps between blocks were then 3.5, 3.4, 4.1 and 4.3 s. The starved machine alone gave
gaps of up to 5.0 s in that run.

## Telling a silent replica from a busy one

A submission may rightly wait many blocks, so no timeout fits it. While calls wait, the client probes
their replica, and abandons them all if it does not say within a block time that it is serving. A
replica serves only while its read barriers pass within three quarters of a block time. Together
that finds a paused replica within 1⅓ block times and an isolated one within about 1¼; each timeout
has a floor of 0.4 or 0.5 s, for chains with very short blocks. `Follow` goes by heartbeats alone, so
that a validator whose moves are censored can still watch.

## The limits at that time

- The API's port is not encrypted, and answers are not signed.
- Fairness is by sender and by connection. Thousands of connections still get thousands of turns;
  that is what the censorship budget is for.
- A retried *game* move whose first answer was lost is `duplicate` with no height.
- The archive is never pruned, so a wiped replica's return takes longer as the chain ages.

## A refusal that was not true

The first full-size flood that killed its leader with the lane full was failed by the checker: 55
bisections had been answered `duplicate`, and were in the block all the same. The block had committed, its
answers had died with the leader, and the follower had sent the moves again on its own. No money was at
risk, but "a refusal changes nothing" was false, and the next flood passed only by the luck of its timing.

Indexing every game move would mend it at the price of a lookup for each refusal, of which fifty honest
validators cause tens of thousands a block. Instead a follower that has sent a second copy looks through
the few blocks committed meanwhile, and answers `ok` with the height
(`TestAMoveWhoseAnswerDiedWithTheLeaderIsNotRefused`, which failed six times in six before).
