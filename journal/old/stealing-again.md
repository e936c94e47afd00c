# Attacking the fixes

> **This port has been replaced.** The ledger now asks the seats [in rounds](../rounds.md), and no block waits for one.

**The problem.** Each earlier attack, on [the seats' port](stealing-door.md) and on [users' money](../stealing-money.md), ended in a fix, and nobody had attacked those fixes. So someone who wrote none of them took `764ad2e`, and
tried the pacing of new blocks, the signed knock, and the pool's newest rules.

## Lying seats could stop the chain

The leader sends each new block at its seat's share of the link. The leader waits for each seat by a clock of that seat's own. Once a seat has waited for as long as its share needs to carry the newest block twice, its clock runs, so the
block does not wait for it for long. The flag that said "this seat is waiting for its share" was cleared whenever the socket was found full.
We had assumed that only the writer could find it full, and the writer cannot be in both places. But TLS answers a request for new keys from
the *reader*.

1. While 198 seats download, one more keeps making new connections. It owes the link 17 ms more with each second.
2. It joins, asks for new keys without reading the answers, and then drains its socket.
3. The flag is now clear while the writer still waits, so nothing runs that seat's clock, and no block is built until its debt is paid.

On five real replicas with blocks of 1 s, 30 s of preparation stopped all blocks for the 30 s that we watched, in both of two runs. By arithmetic each
second of preparation buys 3.3 s, without a bound. Nothing could be stolen, since no tick passed, but nobody would have been paid.

**The fix** keeps the flag set for as long as the writer waits for its share. The same attack then leaves the blocks 1.0 s apart. A seat that
never asks for new keys is treated exactly as before.

    KESTREL_LONG=1 go test ./scenarios -run SeatInDebt

This is the third halt at the seats' port with one cause: some state in which the leader waits for a seat, while no clock runs. Each
was mended where it was found. A better design would run every seat's clock by default, and stop it only for the waits that the leader can prove are its
own. We have not built that, so expect another.

## What was only read

- **A knock names no replica.** Someone who overhears the validator all the time could repeat its newest knock 16 times at the other replicas, and so push
  out its older handshakes there. A knock that is passed through a follower is used twice, so it can be pre-empted too. We did not try this on real
  processes. It needs a place on the validator's path, and counts as censorship. Signing the replica's number into the knock should end the first case.
- **The pool** showed no panic, no wrong answer and no lost move.
- **The pacing** showed no repeatable way to make a tick without the honest move.

The fix above has not been attacked in its turn.
