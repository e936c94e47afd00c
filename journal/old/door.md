# A door for the seats

> **This port has been replaced.** The ledger now asks the seats [in rounds](../rounds.md), and no block waits for one.

"The door" is the code's name for the seats' port.

**Problem.** The safety argument needs a tick to hold every valid game move that had reached the ledger. The pool kept
that rule, but the queues in front of it did not. Seats that held 30,000 calls of empty claims open at the leader made it give
up on latecomers and build empty blocks. Those ticked while the honest claim waited, and with a window of 100 a theft was paid.
Separately, 199 queues of duplicates cost 14 s of processor time for one empty block. Eight limiters had grown up, one for each
attack found, and each only moved the queue. We wanted a rule instead: *overload may delay a block, but must never make a tick.*

**What we built.** Seats have a port of their own, with mutual TLS, so every cost has one of 200 names on it. They offer
moves by name, and the leader requests those that are due. It waits for each connection by a clock that runs only while it is
waiting for that connection. [The protocol](../../docs/protocol.md#the-seats-port) has the numbers.

## Variants that we measured

Each row is one drill on an 8-core virtual machine that also ran the five replicas and all the attackers. The variants were
edits of a line or two in a scratch copy. Unless it says otherwise: blocks of 2 s, 199 dishonest seats that flood from 4 hosts
with one [kind of flood](../../docs/scenarios.md#the-file), 500 lies, `trace_bits = 25` and a window of 30. In all of those drills the best lie reached 0 ticks.

*When offers close.* Under `withhold`, from the close to the payout, which is 32 blocks:

| offers close + patience | seconds a block | longest gap |
|---|---|---|
| 2 s + 1 s | 3.42 | 3.8 s |
| 1 s + 1 s, and a wait counts for at most the 20 ms that were asked for | 2.39 | 2.8 s |
| 0.75 s + 1 s, and a wait counts for up to 40 ms | **2.11** | 2.5 s |

We had guessed that 1 s + 1 s would fit a block of 2 s. It did not: with 400 connections each wake-up is a little late, none of
that counted, and so the clocks ran a sixth slow. We changed both things at once, so we do not know each one's share. An earlier
close costs the honest seat little, since later offers are still taken until the block is built.

*How many bodies to request at once,* which we call a connection's window. Under `copies`, a window that starts at 16 asked for 3,057 bodies and read 33 MB in all. A fixed one of 512 asked
for 42,191 and read 121 MB. Blocks took 2.03 s with both. In the other direction, a window that stays at 16 fails the
simulation in `internal/replica/pull`: at a round trip of 80 ms the honest seat cannot send a lane in time.

*The clock.* `kestrel drill scenarios/starved.toml` leaves the leader a sixteenth of its processor time for a minute.

| the leader builds | longest gap | wait, in blocks | best lie |
|---|---|---|---|
| by the wall clock, at most half a block late | 2.3 s | 58 | 11 |
| by each connection's clock (two runs) | 6.8 s, 7.4 s | 39 | 0 |

Our first version of that scenario passed with the wall clock too. A starved leader keeps the liars' moves out as well, so the
lie gained only 5. We shortened the window and limited the wait, so that the dispute has to advance in every block.

*What is left,* with the final timing:

| flood | seconds a block | longest gap | read for each block | largest replica |
|---|---|---|---|---|
| `garbage` | 2.06 | 2.7 s | 56 MB | 659 MiB |
| all but `copies`, from 64 hosts | 2.24 | 4.2 s | 2 MB | not noted |
| `slow` | 2.73 | **8.0 s** | 1 MB | 877 MiB |

`slow` is the weak spot. An earlier run of it gave 2.21 and 3.8 s. In this one the machine was so short of cores that followers
took seconds to apply a block, and two blocks waited over 2.5 s for the seats. Seats that never confirm a large block can also use
all of the allowance for its delivery, described below. We did not separate those causes then; [a later search](flood-slack.md) found more.

## What we found only by building it

- **A draft locks the ledger.** The leader must try moves as they arrive, or it cannot know which are still due. But nobody can
  read a ledger with a draft open, and a second ledger costs hundreds of megabytes. So `ledger.Lane` plays on a copy of the game alone,
  kept from block to block. The rules' tests hold it to what a real draft says.
- **Pages that arrive last must still go first.** A lane that the dispute has filled still asks for pages, and the last of the dispute's
  moves get `busy`. So do refusals that might rest on one of those.
- **A slow link looks like a deaf seat.** 200 copies of a 1 MB block take 1.6 s on a gigabit link. The kernel takes them at once, so
  "written" would start the honest clock before the block had left. So a seat says when it has the block. At first the time
  that all the copies need was not counted, up to a block time. That was [not enough](stealing-door.md#the-leaders-link-again), and blocks now go at each seat's share.
- **Counting by seat lets a validator's twin censor it.** If two validators share a key and one hangs, it would use up the window and
  the patience of both. So a seat has two turns in a block. That doubles what the liars can cost. A third connection waits for the next
  block, and a late one starts with the time that has passed, so reconnecting buys nothing.
- **Bytes must be counted beneath TLS,** where each byte can be padded with 16 KB. And frames of HTTP/2 must be counted above it.
- **A new leader needs a handshake from everyone at once,** which is just when a flood of handshakes would pay. So seats stay connected to
  every replica, and such a connection has a turn before it has even been told who leads.
- **Serving the quietest seat first** looked right for downloads, but the liars can stay quiet until the honest seat is halfway. Plain
  turns promise it a two-hundredth of the link at all times, and no more.
- **A graph can take tens of megabytes,** and 200 slow readers would each hold a copy. They share one encoding for each block.

## Limits

- Only connected seats are waited for. At first, more than 2,048 hosts could keep a validator from connecting. That was
  [a theft](stealing-door.md), and a seat now signs the first message of its handshake.
- A seat that falls more than 64 blocks or 64 MiB behind is a download, and no block waits for it.
- The leader cannot tell a slow follower from a slow seat, so a connection that is passed through has no protection from that follower's load.
- A turn may cost a lane of bytes if an accomplice supplies each real move just ahead of it. For 400 turns that is 3.3 GB, in a block that
  takes 200 real proofs. It delays the block and no more. We have not built that attack.
