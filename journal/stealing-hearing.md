# Attacks on the hearing

Someone who wrote none of [the hearing](hearing.md) or [the links](links.md) read them against each rule, and then attacked them. **No attack made a lie win.** Five bugs were found, and are fixed.

| bug | what it did | shown on |
|---|---|---|
| [800](bugs/bug-800-copies-deposed-a-leader.md) | Liars' copies deposed a leader. | the package's simulation |
| [801](bugs/bug-801-an-honest-move-behind-copies.md) | Liars' copies took a tick from a validator with one path. | the same |
| [802](bugs/bug-801-an-honest-move-behind-copies.md) | So did their claims, on a chain with thousands of seats. | the same |
| [803](bugs/bug-803-a-move-that-one-replica-kept.md) | A page was lost for a term. | the package |
| [804](bugs/bug-804-blocks-without-bbr.md) | Blocks of under 1 MB took up to 8 s, and deposed six leaders. | real processes |

The first three have one cause. The arguments took a link between replicas for a fixed delay, and it is a queue that liars can fill. The last hid because the test machine's default is BBR.

## The attacks that broke earlier designs

Real runs are of [`far-seat`](../tools/peerfaults/far-seat), with round trips of 100 ms, 0.1% loss and about 3,180 lies. Each was played once, on three cores, before the fixes above.

| attack | how | result |
|---|---|---|
| A. All copies go to the one replica that hears the seat. | real, `copies` | All 12,864 moves were in by the second tick. The liars and the replicas shared three cores, so the link was probably never full. |
| B. Each liar gives the leader one claim and a follower another. | real, `clash` | All 10,515 were. Two attackers shared the liars' keys; we did not count how many claims clashed. |
| C. A seat answers first, and leaves. | real, `leave` | All 12,800 were, and 344 moves entered blocks after their sender's seat had gone. |
| D. The leader applies late. | simulated cluster, with its disk hung for nine tenths of the time | No move waited more than one tick. A report names its call, and a call follows its block. |
| E. Liars force an election. | reading, then simulation and real runs | **Twice:** bugs 800 and 804. |
| One peer speaks for three. | reading | Reports are signed, and are counted by place. |
| Floods between replicas look like a jam. | reading | The gauge counts them as wanted, and the kernel paces them. |
| A seat's connections together pass its share. | reading | They divide one share. |

## Others that failed

On simulated clusters of the real daemons, with 96 lies. The tests are in `internal/replica/hearing_attacks_test.go`, and each fault of a replica recurs throughout the dispute.

| attack | most ticks for a move |
|---|---|
| The leader restarts, and the seat has one path. | 1 |
| One of the three replicas that the seat reaches is wiped. | 1 |
| The seat's one replica has two peers, and one of them restarts. | 1 |
| All five restart, or the three that the seat reaches, with dark hosts or at once. | 1 |
| The leader keeps losing its links to those three. | 1 |
| A nearer twin backs again and again, and hangs or passes. | 2 |

The search passed on seeds 8001 to 8010 with the option on, after the fixes. That is 860 kills, wipes, old disks, pauses and cuts.

A thief's calls and moves were spoilt at random 20,000 times, and ended no replica. These were only read:

| attack | why it fails |
|---|---|
| A move that the list takes and the ledger refuses, to force an election | The lane comes first in a block, and needs no fee or account. Each refusal that is still possible is excused. |
| A list too long for the links | The largest that a genesis allows is about 3.6 MB, and they carry 4 MiB. |
| A claim displaced by an equal one, or by a replaced playing key | Equal claims are all offered, and the list has the playing keys. |
| A split from someone who never had a seat | The seats' port admits only seats, and the public port answers `unbonded`. |
| Held time without end, from rounds that are held again | Each gives the liars only their first credit, which is 65 ms of a gigabit. |
| A dead leader's call, or one from before a restore, sent on a new link | It carries its age, and a term has a nonce. |
| A thief's head or call at a replica with an old roster | A new link begins with the roster. His moves name his own term, his states never reach a disk, and his inboxes are bounded. |
| A wait for a disk or the ledger | Parts are served from memory, and uploads are queued. |
| Ticks with no beacon while a seat is silent | Each replica of the majority must have had every seat finish. |
| Links dropped by their protocol's name | With no majority's reports there is no tick. If only the seat's one replica is cut off, that is censorship. |

## A test that had stopped testing

After [bug 830](bugs/bug-830-a-vacated-seat-was-asked-for-a-move.md) only listed seats are asked. The list in `TestGreedyLiarsCannotOutlastThePromise` had none, so its liars made only pages, and it passed at 548 blocks.
It now lists them, and fails unless they make all their moves. It gives 629 again.

## What remains

- **A replica that has just started counts as a bad path** until the validator has dialled it again, which may take 5 s. It reports after 1.25 s. If every replica with a sound path restarts at once, a tick can be lost.
  The simulated restarts did not show it, but their calls never back off as TCP's do. To wait would stop the ticks after each such restart.
- **The links' rate does not scale with the block time.** Debt does, so with blocks of under about 350 ms it no longer covers a move's time on a link, and one path may not be enough. That is arithmetic, and was not run.
- **Commits are slower than the bound assumes** on long links that lose packets, even with BBR. Blocks with 1.7 MB of true moves mostly kept their time, and [one of 3.3 MB](links.md) did not. No lane of 8 MiB was timed.
- **A flooded move is not signed.** A replica's thief can flood a claim in any seat's name until his key is replaced. He could do as much by leading.
- We did not play a real jam, a real beacon, or an accepted loss in mid-round.
