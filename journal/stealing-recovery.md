# An attack on recovery, hangs and the lane

Someone who had written none of the code spent a quarter of an hour on a validator's recovery, on hangs and elections together with the seats' port, and on the seam
between the round, the lane and the block. No theft was found. One faulty replica could stop the ticks, with no help from the liars.

Every figure is from one drill on real processes. Several drills shared a machine of 8 cores.

## What worked: a leader that is slow, and never quite hangs

A call to the disk was overdue after 4 s, and a leader handed over if it applied nothing for as long. So one whose flushes took 3.5 s kept the lead for ever.
A round's clock stands during a commit, and a block's grace ran from when it was due. So each block was already past its grace when the last was applied, and the round got
one sweep in each. That is a tick in 75 blocks, or by arithmetic 22 hours for a quiet epoch. Blocks went on, and no call was ever overdue.

No drill had seen it, for two reasons. `slow_disk` always waited half a block time, and the checker excuses every block whose leader is under a fault. It now takes `flush_s`.

- **A leader that is late with every block hands over.** Only catching up within an election timeout clears its record. Before, any entry did, so by our reading a new leader with a long backlog kept the lead too.
- **The grace runs from the end of a slow commit.** So a round gets a second of each block, whatever made the commit slow. Without this, ticks would still stop if no replica were quicker.

Blocks were of 2 s and the window was 20 ticks. The disk was slow for 150 s from the close.

| each flush takes | wait before | after | the leader now hands over after |
|---|---|---|---|
| 1 s at the leader | 63 s | 47 s | 10 s |
| 2.5 s | 170 s | 48 s | 7 s |
| 3.5 s | 194 s, with no tick for 152 | 49 s | 7 s |
| 3.5 s, with a follower as slow, or one frozen | not run | 49 s | 7 s |
| 3.5 s at all five | the true claim at 0 after 130 s | at 13 | it does not |

    KESTREL_LONG=1 go test ./scenarios -run 'SlowDisk|EveryCommitIsSlow'

We did not hand over whenever a leader is behind for more than half of the time, since a busy machine with quick blocks might then have one election after another.

## What did not work

**Provoking elections with the new rule.** Liars would have to make five blocks in a row take 0.8 s each to apply. With 3,184 nested lies and their proofs, stuffed blocks and six kinds of flood,
all on 8 cores, there was no election, and the longest gap between blocks was 2.6 s. That drill had 50,000 accounts and 2^26 steps, so it was not of full size.

**A trap in one epoch, sprung in the next.** Two drills had three epochs of 20 lies each, and seats that flooded from the first confirmation on. From then, or from the payout, two replicas stayed faulty: a leader whose disk hung and a frozen follower,
or a deaf leader and a follower whose reads hung. The validator was wiped at a confirmation and at a close, given an old disk, and killed while its disk hung. Every state was recorded, and the best lie reached 5 of 60.

**A move that the lane takes and a block refuses.** We found none, by reading, and the drill with 3,184 lies logged none in 25,449 moves.

- The lane goes first in a block, and nothing is judged between the cut and the applying. So no unstake or rekey comes between the two checks, and both know a seat by its owner.
- Every move publishes down to the same heights, so no split can give halves to another node that is due.
- Claims count against their seat's bonds and quota, and rival proofs against each other.
- A page can be refused after another only if the escrow is short, which takes a guest that makes money or a lie that has won.

**A state that can never be recorded.** A liar who could upload another index for the same root would make the replicas wait for parts that nobody has. An index and a part each have only one encoding.

We also read, without finding a way in: the validator's loop with old heads, the cache, the downloader, the pruning of states, and the choice of a relay.

## A second attack

Another reader took what had changed since: running ahead of the log, lateness that adds up, the one way to fetch and to scrub, the refilling of inboxes, and the tiered history.

**A committed entry was lost.** Followers too ran ahead of their logs, but not of a snapshot. If Raft hears that the entries after a snapshot are stored, and the snapshot is not, it takes the snapshot
for the end of its log. A follower with a slow disk then acknowledged an entry, and voted for a candidate that lacked it. That needs a new leader whose log ends just at the old leader's snapshot,
which a crash with the state ahead of the log provides. A script on the real cores forks the log, where 6,000 more seeds of the simulation at each size found nothing. We did not get real processes to meet so narrow a race.
Only a leader runs ahead now, and a leader is never storing a snapshot.

**One answer from a replaced key poisoned a replica for good.** A replica that had lost its log, and so its roster, asked its peers for things while its gate was still learning who they were.
For one second it was let reach only the thief. These were five whole replicas in one process, on real sockets.

| the thief's answer | what the replica then did |
|---|---|
| Empty blocks for a file that was lost, the oldest first, so that none could be checked against the next. | It served them. If it lacked the block before too, it refused the true one for ever. |
| That the recorded state is of epoch 2^40. | It kept that list in place of its ledger's, so it would store no later state, and as leader record none. |

We could have checked each kind of answer. Instead no request leaves until the gate has reports enough for a goal, which is when the roster is known to be good. The genesis is fetched earlier, but its hash is known.

**A peer that trickled kept a wiped replica out.** A peer was given up only after 5 s of silence. With one process's reads slowed to 0.3 s each, a wiped one that asked it first for some 200 blocks
was still behind its gate after a minute, though three sound peers had them. Each peer now has a turn of 5 s, and the same trial took 6.

**A hang put off the next scrub for twenty times as long.** In a drill a replica's reads hung for 15 s, and a bit that flipped afterwards went unfound for 150 s, where a round was due every 3. The pause now has a limit of 150 blocks.

These did not work.

- **Filling all five disks at once,** four times under load, with a restart each time while they were still full. All 40 processes stopped with one sentence, and the checker found no saved withdrawal lost.
- **Nine epochs on replicas that keep ten seconds of blocks.** The validator was wiped together with a restart of all five, so that every inbox came from the blocks. It was also given an old disk, and a history that was cut short or flipped
  in mid-game. A leader was killed while its disk was slow. Every promise held, and the best lie reached 13 of 120.
- **Making a sound leader late.** The slowest block of users' moves on the largest ledger took 33 ms to execute, and a full block of payouts 111 ms to index, against the 320 that are allowed. Payouts and game moves are finite in each epoch.
- **Fuzzing** a peer's genesis, blocks and snapshot, the history's records and the cache's files, for half a minute each.

## An attack on those fixes

**A replaced key could exhaust the memory of a replica whose genesis was damaged.** A manifest of empty seats took 97 times its size to parse, a list of deep folders 70 times, and a gigabyte was read.
Now only the guest and the accounts may be large, and no more is read than the largest true genesis needs, which is 512 MiB.

**Turns wasted a slow link,** since what a peer has sent goes on arriving after its turn. Behind a proxy of 45 kB/s with deep buffers, a wiped replica served after 64 to 67 s in four trials,
against 40 to 52 with no turns. Each turn is now twice the last, and it takes 52 to 53.

**The simulation now finds the cause of the fork.** It checks after every input that Raft would vote by the log that it will acknowledge. That alone caught the old rule in none of 400 seeds.
So a second kind of storm stalls the disk of a leader, or of a follower that is storing a snapshot, and then moves the lead. It caught the old rule in 13 of 400. The present rule passed 5,000,
in which 18,906 times a leader was unseated with more saved than its log held.

**Handing over for ever does not stop the ticks, and heavy blocks did not cause it.** We made every replica sleep as it applied each block. Blocks were of 2 s, the window was 20 ticks, and a sound wait is 44 s.

| each block sleeps | the wait, in one drill | if no leader hands over |
|---|---|---|
| 1 s | 63 s, with 4 offers of the lead | 65 s |
| 2.5 s | 164 s, with 21 | 134 s |
| 5 s | 154 s, with 25 | 236 s |

Then five replicas, 3,184 lies and stuffed blocks shared five cores. The game's fullest blocks took up to 475 ms to apply, but no replica had more than five over 320, and none handed over. An epoch allows only so many of those.
Stuffed blocks, which can go on for ever, took at most 114 ms, and 19,840 payouts 96. So the rule stays.

These did not work either. Each drill had eight epochs, and every promise held.

- **Striking a leader with a slow disk:** killing it, alone or with all the others, cutting it off, and freezing it.
- **Making the wait for the gate endless.** Two replicas were wiped, rekeyed, cut short or given old disks while the others were killed or hung. A gate opens only after a goal, so the wait ends whenever the gate could.

## What is still open

The first has since been mended as [bug 38](bugs/bug-38-catching-up-on-a-slow-link.md), the third as [bug 29](bugs/bug-29-a-leader-that-cannot-commit.md), and the fourth as [bug 54](bugs/bug-54-what-the-checker-excuses.md).

- At 25 kB/s, with twenty blocks a second and logs that keep four entries, a wiped replica copied one state after another, and was still out after two minutes. So was it in one of two trials with no turns.
- We did not time a full block of payouts on a real leader, or the heaviest blocks during a flood.
- A leader whose links to its peers are slow keeps the lead. Ticks then go on, but may take two blocks each. (One with flushes of 0.7 s did too, until [the rule was replaced](slow-leader.md).)
- The checker still excuses a leader on a slow disk, so only a scenario's own limits can catch such delay.
- If a block ever did refuse a move that the lane took, the round would still count the question as taken, which could cost that move one tick. (That is now [mended](bugs/bug-52-a-refused-move-counted-as-answered.md).)
