# One way to fetch, one to scrub, and a full disk as a crash

**The problem.** A replica got four things from its peers, each by a protocol with its own framing and its own idea of silence. It scrubbed in three loops. They had drifted apart:
only the genesis was taken unchecked, so the holder of a replaced key could found another chain on a replica with an empty disk.

## Fetching

| option | why not |
|---|---|
| Make everything a [part](parts.md). | A part is named by its hash. A replica that lacks block 7 knows only its height, and a snapshot has no root in any header. |
| Take blocks from the public stream. | That needs a leader, but blocks must flow behind shut gates. It also lacks each block's place in the log. |
| **Parts for what has a root, and one `GET` for the rest.** | chosen |

`Peers.Get` now carries snapshots, blocks and the genesis. The snapshot's own protocol went, with its framing, its lock, and a request for a difference that nothing ever used. HTTP/2 already
tells a broken answer from a whole one, and its pings notice a dead peer. The price is one more copy of a snapshot in the sender's memory.

## The genesis

Neither the roster nor the archive's label can help, since the disk may be empty. So a replica's settings name its chain,
as a validator's do, and a copy counts only if it hashes to that. The setting is optional, but without it a start takes no other copy.

## Inboxes

The index held a second copy of every message, so that a restarted replica could refill its inboxes. It now reads the blocks. For two million messages that takes 1.2 s, where it took 0.7.

## Scrubbing

The states had a loop of their own, which read one part every quarter of a block, so a pass over the largest state took nine minutes. They are at most 260 MiB, about what each round already reads of
the blocks, so every round now reads them all. The operator's genesis uses the same loop on a second goroutine, because the watchdog cannot see it hang.

## A full disk

We had logged the first error and let each store cope. On a real file system that was filled under a running replica, Pebble retried without a pause and logged 11.6 MB in three seconds. One restart advised an empty directory, and another
hung until it was killed.

But every store already survives a crash at any write, and the [watchdog](hangs.md) already sees every call. So the call that finds the disk full never returns, and the process ends with one sentence. The same trial then logged 595 bytes.
We had wrongly guessed that a replica should limp on. It now needs room for what Pebble reserves: with 1 MiB free the old one ran, and this one stops.
