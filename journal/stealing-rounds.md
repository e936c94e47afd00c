# An attack on the rounds, from beneath

Someone who had not written the seats' port tried for under an hour to make a tick leave out an honest move, to stop the ticks, or to keep a
validator from recovering. No theft or halt was found in the rules of the rounds. What worked lay between those rules and the kernel again.

The attacks ran against the real port and the real seat's client, on the kernel's TCP, with a desk that stood in for the ledger. None ran against a whole cluster.

## What worked

**A lane takes TCP longer than a round.** The simulation's link carries 100 Mbit/s from its first byte. We put the kernel's own TCP at both ends of such a link,
with a round trip of 100 ms (`BenchmarkALaneFromAfar`). A new connection took 1.61 to 1.72 s over 210 of the largest proofs, and a round had 1.5.
Nobody had seen it, because a round that begins promptly is followed by 0.4 s in which answers are still read. A commit of 0.5 s takes that away, and liars can do the same by making a block late.
The seat made it worse. It called a link slow if any answer was unacknowledged after 1.5 s, so it dialled afresh after every such round, and was always on a new connection.

| with commits of 0.5 s | before | after |
|---|---|---|
| rounds with 210 proofs due that ticked without some | 4 of 4 | 0 of 8 |
| new connections while 3,199 proofs were due | 14 | 0 or 1 |

No move that we watched stayed due through more than its two ticks, but one that fell due in mid-round would have.
A round now lasts 62.5 ms longer for each MiB that it takes, and a link is slow only if it carried less than a new one would.
We did not lengthen every round, since the time between a round's end and its block is all that keeps copies from slowing the ticks.

**A flood of calls kept a restarted validator out.** The port judges about 31,000 knocks a second, and the kernel drops the calls that do not fit its queue. Our floods waited for
each reply, so they never had more than 80 in it. One that sends a byte and hangs up fills it, with far less traffic than a jam.

| calls a second | 20 seats got in after |
|---|---|
| 113,000 | up to 13 s |
| 316,000 | up to 17 s, and four not before the flood's end at 24 s |
| 356,000, with lobbies, and 180 of those flooded too | 20 to 40 ms |

A quicker judge would only raise the price, and counting a full queue as a jam would let 35,000 calls a second stop the ticks. So the address from which a seat was last admitted now has a listener of its
own on the same port, a **lobby**, and a small program in the kernel sorts calls by their sender. With every queue flooded the kernel held 29,000 sockets. [Badges](badges.md) have since taken the place of addresses.

**A hoard escaped the pace.** A seat can leave parts unread until the kernel holds half a megabyte for each connection, and then draw them when it likes. The kernel's pacing was meant to stop that, but it
counts only payloads, and it was not lowered for a commit. With packets of 88 bytes a hoard took 206% of the link, and during a commit, when downloads are meant to pause, 108%.
The pace now allows for headers, and falls to a ninth during a commit.

## Found by reading or in simulation, and mended

- **The smallest packets were no jam.** They fill a link while its counter of bytes shows 71%, and a jam began at 80%. Each packet now counts with its 24 bytes of framing.
- **Go's listeners take Multipath TCP** where the kernel offers it, and the limits that we set on a socket do not reach its subflows. It is now off. We did not try it.
- **A backing could name one claim 32 times,** and each copy earned credit. In the simulation below that cost up to ten more ticks for small rations, and two for the best.

## What did not work

**Rationing real moves for copies.** 199 simulated seats back the same few moves in each round, give away first the one that most of them have been asked for, and pad every copy.
The dispute bound allows 45 blocks that are neither full nor ticks.

| moves in each round | 16 proofs | 32 | 48 | 200 | 200 splits | 500 | 1,000 |
|---|---|---|---|---|---|---|---|
| such blocks, before rounds grew with their moves | 8 | 24 | 22 | 15 | 0 | 8 | 8 |
| and after | 8 | 30 | 30 | 17 | 4 | 13 | 12 |

With the claims as well, the best is 44, and it is kept as a test. Those moves then fill none of the 35 blocks that the bound also allows. Passing a question to reach one that earns
credit halved the bytes, and keeping answers for the next round gained nothing.

We also read, without finding a way in: the lane against the block, ways to make an honest answer earn nothing, the relay's limit, the recording of a state, the downloader, and the validator's loop and cache.

## A second attack, on badges and detours

Someone else attacked what was added afterwards, for under an hour, mostly on five real replicas. No way was found in which seats alone could steal or halt.

**Holding one path was enough to steal.** The validator's four other paths were sound, but it never turned to them, because it trusted any link on which heads kept coming.

| whoever holds the path to the leader | shown on | before | after |
|---|---|---|---|
| swallows the backing, so that there is no turn to miss | real processes | the lie is confirmed | the truth is; 4 ticks are lost on the test's rig |
| passes heads on a little slowly in a quiet epoch, and plays out his hoard in the dispute | real processes | the lie is confirmed | the truth is |
| keeps a slow link alive to vouch for the backing, and gags the later ones; this beat the first mend | real sockets | every tick is lost | 4 are |
| hands over a question just before the news of a miss, so that the oracle is blamed | the seat's code, under a false clock | the link is kept | it is left |
| makes direct calls push out a relayed line that has not yet backed | found by reading | | a line replaces one that came the same way |

A link must now keep up with the chain. Within two blocks of the highest that any replica has told of, its heads must show that *this connection's* backing is held.
The oracle is blamed only after half a second of unbroken work. We did not simply keep every way open and backing, since a bad one would take the turn again and again.

**Forged hails stopped the replies.** A reply to an absent host on the replica's own network stays in the socket for 3 s. So 10,700 hails a second, a tenth of a gigabit, blocked the one goroutine that answers.
Under a flood of calls a seat then got in 4 times of 8, with 4 s for each. A socket that stays full for a sweep is now replaced, and the seat gets in 8 times of 8, within 27 ms.
A replica that listens at all its addresses, as one with a name does, also replied from the wrong one. The runbook warned of that, and now need not.

**A starved leader ticked at full speed while a seat could not connect.** Long gaps counted once every *connected* seat had been heard. With a sixteenth of their time and floods of calls and hails, the replicas
failed 6 calls of 12, and made a tick of every one of 35 blocks. A seat that is not connected is now awaited while calls are being refused. As many calls fail, but 7 blocks in 35 are ticks.

**What did not work.** With 198 flooded lobbies and a flood of hails of which the port answered under a quarter, a new seat got in 6 times of 6. We read, without finding a way in: choosing a playing key
so as to share a badge, moving the lobbies by leaving seats, SYN cookies in a lobby, and misses that liars might cause on a good link. A miss costs nothing there, since the old link plays until the new one has the turn.

The lab's flood of handshakes now also keeps a call in each liar's lobby, and sends hails. On the same two cores it makes 57,000 calls in 12 s where it made 27,000, and costs the replicas about as much.
Hails and notices have fuzz targets, which found nothing in 30 s each.

## A third attack: a link that never plays can vouch for the seat

A newer link stands by, and no relay is called, while some link seems sound. But a link that never gets the turn cannot miss a tick, so it can serve as a decoy.

| attack | shown on | before | after |
|---|---|---|---|
| He holds the paths to the leader and to one follower. Each direct call backs, takes the turn, and falls silent. The relay is silent just long enough for that, and then wakes. | real processes | the lie is confirmed | the truth is |
| He holds only the path to the leader. One link has the turn, and its answers arrive while each block is being built, so it owes nothing when the next round begins. Another is the decoy. | real sockets | every tick for 30 s leaves out moves | one does |

A link that is once found silent is now never trusted again, like one that has missed a tick. That alone did not stop the second attack, so a line that misses a tick also goes to the back of its seat's queue.
The first costs no call that was not made before, since silence already led to one. But if that call fails, the seat now goes on calling after the old link has woken.

We read, without finding a way in: stopping ticks by having calls refused, which only makes the clock count each sweep as at most two, and the new handling of hails.

**A reader of that fix found one more decoy, at `2e9903c`: a relay to a leader that has been deposed.** Its follower drops it only on hearing of another leader, so if that follower is cut off, the heads keep coming.
Any sound relay ends the seat's wish for another, and only the present leader's links are checked for lag. Whoever holds the path to the new leader then lets each direct call through at once, and swallows its backing.
On real sockets all 74 ticks in 30 s left out the seat's moves, and 4 did if the follower was not cut off. Silence was a second way in, since it did not make the seat wish for a relay at all: under a false clock it put one off for 21 s, where lag takes 4.

These decoys had one cause: some link that looked sound could lift the seat's suspicion. So nothing lifts it now. However a link to the leader fails, the seat keeps a relay to that leader for as long as it leads.
Keeping one from the start would be simpler still. We did not try that, since it changes every run with no fault too.

## A fourth attack: a good relay can be made to miss a tick

Someone else attacked `db0830e`, and found no decoy. But whoever holds only the path to the leader can have the seat give up each good relay. He ends the direct link at the leader, and passes on its last heads late.
So the relay that stands by sends its backing near the end of the next round, gets the turn, and is told that it missed the tick. It plays one whole round, and then his next direct link takes the turn.
On real sockets, with a relay's round trip at a sixteenth of a block, 50 ticks of 74 left out moves, two in every three. It was not run on real processes.

The cause was that a line was blamed for time that it never had. The leader now reports a miss only for a turn that began with its round, and the attack takes 2 ticks.
A bad link whose first turn begins late is found out a tick later. In one run each, the other detours lost from one tick fewer to one more, and the worst went from 8 to 9.

A link that has been given up still sends new backings, but twelve that were held back and let through one a round won a single tick. Its line is reset once it is two turns behind, and a validator sends one backing for a game.

## A fifth attack: no relay is ever made

Someone else attacked `503ef95` on real sockets, and found no way to make every turn late. Only a line's first turn in a game can be, and no link that is newer than a good relay sends a backing.
Each older link can cost four ticks, if its backing is held back for two blocks and its heads are then slowed. That took 8 ticks with the path to the leader, and 16 with the first follower's too. Making those turns late took 5 and 9.
Lying seats were only read: they can hold the clock back, but cannot start it before a turn.

**The way in was the handshake.** A seat keeps one ticket for all relays, and nothing vouches for a notice. A call with a wrong ticket fetches the right one, but is then too soon for its follower, so the next call is a second later.

| whoever holds the path | does this | ticks that left out every move |
|---|---|---|
| to the leader | answers each direct call with a notice that tells of a wrong ticket for relays | all 74 in 30 s |
| to the leader and to one follower | answers that follower's calls with notices of the next tickets, which count up, keeps the three knocks, and spends one before each call through another follower | all 50 in 20 s |

In both runs the test told him when the seat called the others, which he would have to work out from its fixed pauses. The rig sends no hails, which cost him one knock at first, so the second run also failed two calls for him at its start.
Neither was run on real processes.

A notice is now taken as the leader's only in reply to a knock that was to be relayed, and the first attack takes no tick. The second was run with that in place.

## What is still open

Most of this has since been mended: the shared ticket as [bug 2](bugs/bug-02-relays-shared-one-ticket.md), short floods as [bug 5](bugs/bug-05-floods-that-no-counter-showed.md), a head's sender as [bug 56](bugs/bug-56-heads-and-turns-on-trust.md), and the last two as [bug 9](bugs/bug-09-ticks-lost-beside-a-sound-path.md).

- **Whoever holds the paths to the leader and to one follower can keep a seat from every relay,** as in the fifth attack, and so could steal. All followers share one ticket and one limit on calls. Giving each its own should end that, and was not tried.
- Nothing watches the link for what a replica *sends*. Downloads and the public port could together take all of it, until [the downloads' share was cut](jam.md).
- A flood that fills the link for less than 160 ms of every 200 is no jam, and counts as censorship.
- The benchmark's seat answers at once. A real one has 0.2 s of the largest lane's round to spare for computing, beyond what overlaps with sending.
- A knock travels in the SYN, a round trip before it is judged. So whoever overhears it can spend it first. He could as well reset the connection, and neither was run.
- A seat takes a head's word for which replica sent it, so a stolen replica's key can make it pass over the true leader's link.
- Two validators that share a key can dial without end. With a relay each they fill the seat's four lines, so while a link that was given up stays open, each new call pushes out a sound one. After one silence with nothing due, or three
  in a dispute, they made about six calls a block for the rest of a 36-block run, and lost no move. Before `db0830e` it took three silences. Replacing the oldest line ended it in a trial, but that could push out a good relay, and was not attacked.
- A seat's first call for a relay failed in each of three traces, and the next succeeded. It seems to fetch the leader's notice, and then to come too soon for the follower. That costs a second.
