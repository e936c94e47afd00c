# A validator that waits for nothing

**The problem.** Nearly every theft had one form: the honest validator waited for something that never came. It followed one replica's blocks,
mirrored the game, and had a way of its own to fetch each of a graph, an inbox, a state and a genesis. Each of those waits was mended where it was found.
It also served strangers, whose queries made it execute each epoch twice.

**What it is now.** It is told only a head, and is asked questions. One loop compares the head with what it holds: it needs the newest
recorded state, and a run of each epoch after that, of which there are at most two. The loop assumes nothing of the head before, so a start,
a crash and a head that jumps are the same case. There are no sessions to restart.

## Choices

**A confirmed epoch is executed, not downloaded.** After a wipe during the payouts, the confirmed state might be on the replicas already. But liars can upload
all but one part of it, so the validator would have to race a download against the execution, as the old one did. It now only executes. That costs a full history where
plain execution would do, in a case that takes a wipe within seconds of a confirmation. It also means that it notices a false state.

**One kind of file.** The state, the inbox and the history had three formats, and two ways to give up on a slow disk. Now each is a list of checksummed records
in package `cache`, which has one queue for writes and one rule for reads: the disk gets 2 s, and earns more only by giving 10 MB a second. A fixed timeout for each read
would let a disk that is merely slow take minutes, and credit without a cap would let one that hangs late waste all that it had earned.
Only files that were there at the start are ever read, so a disk that hangs costs nothing at later epochs, and leaves few threads behind.
Nothing is synced or renamed, since a torn file is just a shorter one.

We gave up refusing a data directory of a later format. It needed a read of the disk before the start, and a validator that does not start loses the game.

**No genesis.** The chain's id is the hash of the manifest, so the manifest is one more part. At first the validator still made the first state from its own genesis,
and supplied it to the replicas. Writing the test of hangs showed the hole: if that one read hangs on a new chain, and the liars keep the state to themselves, they win
the first epoch. We could have held that epoch open until the state was recorded, which only turns the theft into a halt. Instead the replicas make the first state. That needs
the ELF loader and no interpreter, so the loader moved to package `image`. Validators and watchers lost their special case.

**Answers before execution.** Go has no priorities, and a block's calls can keep every core busy for most of a second. So the open epoch's execution pauses before each batch, which is a few
milliseconds of work, until no move has been asked for in a tenth of a block. That is twice the longest round trip, so it stays paused through a turn. Liars cannot keep it paused, since their moves are finite.
We did not measure the difference.

**After a false state is confirmed** it raises the alarm, and goes on from the ledger's state if that is supplied. The old one stopped, but forgot at a restart, and going on needs no code.
It can no longer tell that a false history with the true end has won, or count the lies, since a head names neither. The checker still does both.

## The test of hangs

`hang_test.go` plays two games with a crash, notes each kind of call that passes the disk, the log or a connection, and plays them again with each kind hung for ever.
It runs on a false clock, and takes a few seconds. One check fails if a method of the disk, a message, a kind of part or a kind of move was not among those calls.
Another reads the source of the packages that the validator is built from, and fails on any other way to a file or a socket.

A kind of call to the leader is hung once, and at two followers always. If the leader's direct connection completes each handshake and then loses every answer,
the validator dials afresh and does not turn to a follower. That is censorship, and comes out of that budget.
