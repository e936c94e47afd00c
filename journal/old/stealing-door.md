# Stealing through the door

> **This port has been replaced.** The ledger now asks the seats [in rounds](../rounds.md), and no block waits for one.

**Problem.** [The door](door.md) promises that overload may delay a block, but never makes a tick, and that no seat can delay a block
for long. Someone who had written none of it tried to break both, with 199 seats, thousands of hosts and no censor. Seven attacks worked.
Unless it says otherwise, each figure is one run against a devnet of five replicas on a shared, busy machine, before and after its fix.

| attack | it takes | before | after |
|---|---|---|---|
| keep the validator from connecting | 2,200 hosts, one bond | **the lie was confirmed** | the true claim came 1 or 2 blocks after its start |
| stop reading, and break a TLS record | one seat | **no block** in the 30 s that we watched | longest gap 0.3 s |
| run up a debt, and ask for one old block | 20 seats | **no block** in the 30 s that we watched | 0.27 s, with blocks of 0.25 s |
| draw a request with every frame | one seat, 16 claims | a block of 10.5 s | 2.0 s |
| have 796 connections sent the payouts | 199 seats | a seat's block came 27.6 s late | 0.6 s |
| hold the graph's budget, and download | 199 seats, 3,184 lies | the graph took 121 s | 14 s |
| copy a slow seat's proofs | nearly a lane of real proofs | a tick left a move out (in `pull` alone) | it does not |

## A crowd at the handshake

The port had 2,048 places for strangers' handshakes, and more for the addresses from which seats had last called. With more hosts than
places, each newcomer pushed out the oldest, and nobody stayed long enough to have a turn. A validator at an address that the replicas did not know
never got in, and a replica that restarts knows no address. At 35,000 calls a second, a blank claim won after a window of 150 ticks.
[The door's own entry](door.md#limits) had listed this as a limit.

We did not enlarge the table or save the addresses to disk: the first only raises the number of hosts, and the second does nothing for a validator
that moves. Instead a seat does not wait among strangers at all. The first message of its handshake holds a *knock*: its key and the time,
signed. The replica checks that at once, and moves the handshake to the seat's own account. The table of known addresses is gone. So is
the queue that all connections passed on by one follower shared, which the liars could fill too.

- A false knock costs the replica one check of a signature, which is of the order of accepting the connection. The kept test floods with false knocks in the validator's name.
- A knock can be overheard and repeated. So it opens nothing, and among a seat's handshakes the newest knock stays.
- Whoever watches the link now learns which seat is calling. TLS used to hide that.

`KESTREL_LONG=1 go test ./scenarios -run Thousands` runs it.

## Three ways to stop one's own clock

A seat's clock runs only while the leader waits for it, so every other place in which the leader can wait is a way to stop the chain.
We listed what the reader and the writer of a connection can block on, and found three.

- **TLS has a lock.** A seat asked for old blocks and did not read them, so the writer blocked, holding that lock. Then it sent 37 bytes of rubbish.
  The reader answers those with an alert, and waited for the lock. Only the reader ran the clock during a download. Now a full socket always runs it.
  Our first try failed, with 30,000 transfers in the old blocks. With 80,000 and a small receive buffer it worked.
- **The last old block counted as a new one,** since the height moved on before it was written. So the clock stood still while the writer waited for
  the seat's share of the processor. A debt to that share outlasts the call that made it, and 8 s of asking to be passed on made one of over 30 s. A connection now counts as
  downloading until that block has been written.
- **A wait was dropped if the frame that ended it drew a request.** One offer every 15 ms was free. A wait is now measured before the frame is read.

The last needed many requests, and got them by offering one name many times: 616 bodies for 16 real claims. That also made the known
cost of 3.3 GB for a block far cheaper than we had thought, at 13 real proofs and not a lane. A name is now requested once in a turn, so it takes about 200.

## The leader's link

Every joined connection is sent every block, and the clocks allow one block time for that. A block with 151,431 payouts took 4.2 MB, and 796 copies of it
27.6 s, in which 52 blocks of half a second passed. Our kernel refused the queueing discipline that we tried, so the readers shared a gigabit in equal turns themselves. A validator
needs only to know which pages are paid, so seats are now sent the first payout of each page: 33 KB.

## The graph

The largest game that we built has 286,000 nodes, and took 25.5 MB. One more liar asked for it in each block and did not read it, until the 256 MiB for old encodings was full,
while all of them used their share of the link. The honest seat waited for room and then downloaded, for half of the absence budget in all.
Also, a reader slower than 300 KB/s was cut off whatever the link, so on a slower one a large graph would never have arrived.

A node's start and base follow from its parent, and its span from its children. Without those the graph takes 6.9 MB, and the seat did not have to wait for room.
The cut-off is now four times what the seat's share needs.

## Copies

A seat's patience grew only with moves that entered the lane. The liars waited until a seat on the slowest link allowed had been asked for 200 proofs of 39 KB, and
then sent copies of 190. Those used its link and earned it nothing, and its last move missed the tick. A body that a copy overtook now earns its time too.
We showed this with the leader's decisions alone, and not on sockets.

## What the fixes cost

We ran `door.toml` once afterwards on an 8-core machine, with 100,000 accounts, `trace_bits = 25` and a window of 40. Blocks took 2.11 s, the longest gap
was 3.4 s, the largest replica took 695 MiB, and the best lie reached 0 ticks.

## What did not work

- *Slowing a validator that catches up,* by pushing each old block out of the cache between its parts. It still got 19 MB in 48 s, which is about two thirds of its share of the link.

These we only read for, and found no way in:

- *A lane that is full in the leader's copy, and a tick in the block.* Users' moves come after the lane, so no unstaking can void a claim, and pages from the public only displace moves.
- *Spoiling an honest body.* A body is checked only while its name is due, and no other move makes a true one false.
- *Keeping the honest window small.* Requests are in a random order, so to overtake them the liars must send most of the moves.
- *New keys.* A seat changes hands once a block at most, and the old account closes within two heartbeats.

## A second attacker

Someone else then attacked those fixes, the hole that they left in the leader's link, and the validator's own port.

| attack | it takes | before | after |
|---|---|---|---|
| have 796 connections sent blocks of 1.1 MB | 199 seats | **6 of 12 ticks left out the honest move** | none did |
| repeat an overheard knock | one greeting, 100 seats | **the seat could not connect** in the minute that we watched | it took 0.1 s |
| call the validator, and hang up at once | 100 seats, a stranger | its next query took 0.53 s | 0.05 s |

### The leader's link, again

Blocks were written to every connection at once, and the clocks allowed one block time for all the copies. We ran the seats' port, with no ledger behind it,
on a machine whose link was held to 1,000 Mbit/s, and 797 connections on another. The port was told that it had 880. In a first run of six blocks
no move was lost, with the honest seat connected first. In the run that lost moves, it was connected last.

The obvious mend is to allow the whole time that the copies need. We did not build it: the liars could stop reading, keep
their copies in the leader's kernel and writers, and let them all go when nothing is allowed for them. Any design that guesses when bytes leave has that hole.

So now the link is never offered more than it carries. Every block goes at its seat's share, 32 KB at a time, and the kernel keeps at most 64 KB unsent for a connection.
A seat has one share, whatever its connections do. The wait is then in the leader's own code, where it can be seen. While a seat waits there with the newest block,
its clock stands still and nothing is built, not even a full lane, or blocks would pile up. That ends when its share has carried the block twice, once for each turn.
It is counted in bytes, so it holds for a starved leader too.

Our first version had two mistakes. A connection whose time had run out could still hold up the block, so connections that read nothing could have done that one after another.
And a wait was excused for the block before the newest too, which could have doubled the delay.

The price is delay. Under this attack the longest gap grew from 4.5 s to 7.0 s: 4 s for 400 copies, and then the time for offers. After five blocks the liars
had fallen behind, and blocks took 2.8 s. The shrunken `door.toml` described above gave 2.07 s a block and a longest gap of 2.8 s; `slow` alone 2.10 and 3.0;
and `downloads` alone 2.15 and 4.7. Those three drills ran before the two mistakes were mended. Afterwards the shrunken `door.toml` gave 2.06 and 2.6, `copies` alone 2.01 and 2.2,
and `starved.toml` passed. In each the best lie reached 0 ticks. We have not run it at full size.
`TestCopiesOfALargeBlockDoNotMakeATick` is the attack in small.

### A knock that is repeated

A debt to a share outlasts the call that made it. A repeated knock that found the seat's 16 places full was hung up on, but had been charged by then, and
400 repeats made the seat's next handshake cost 199 ms of its share, not 1. The debt had no bound. It needs someone who has once seen the validator's greeting.
A handshake that is not made now costs nothing. `KESTREL_LONG=1 go test ./scenarios -run RepeatedKnock` runs it.

### The validator's own port

A stranger's call makes the validator ask the ledger, at its seat's expense. Only one such query ran at a time, but a stranger who hung up cancelled it, and the
replica had charged for it. We expected a debt of minutes. After 30 s of that it was half a second, and we did not find out why. The query now runs on without its stranger.

The explorer's close-ups wait for up to 4 s whether or not their caller is still there. 200 hosts that asked and hung up took a validator to 581 MiB in 20 s, which is no danger.
But nothing bounded such calls, so a public port now takes no new ones while they hold as much as its whole budget.

`FuzzMirror` ran 15 million inputs through the compact graph, and found nothing.

## Still open

- **A flood that fills the link, or the kernel's queue of new connections,** looks like a slow seat. A port cannot answer that; a firewall can. So does a link
  that is slower than `seat_mbit` says.
- **A connection that is passed through** still depends on its follower, which does not pace it, and gives its whole link to downloads besides. We read that, and did not attack it.
- **A validator whose clock is set back** makes knocks that are older than its earlier ones. Whoever overheard one of those can fill the seat's places with it, and keep
  the seat from making new connections until its clock has caught up. We have not built that.
- **A seat that connects again** is waited for only with the newest block, and not with one that it missed.
- **File descriptors.** By arithmetic, seats and strangers can hold about 14,000 at a replica. The units in `deploy/` allow 65,536, but a replica with fewer does not say so.
- **200 real proofs can still make the leader read 3.3 GB** for one block, in about 16 blocks of a game.
