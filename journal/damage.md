# An archive that knows what it has lost

**Problem.** Blocks and their index were in one Pebble store. One flipped bit in the `MANIFEST` of a stopped replica made
Pebble drop tables as if a crash had torn the file, and then replay its write-ahead log on top. The newest
keys were there, the height among them, so the replica said `ready`. Of 301 withdrawals it denied that 205 existed, and
gave 67 the wrong stage. Nothing ever read an old table, so rot in one went unnoticed. And a wiped replica copied
every block, from the leader alone, before it voted.

## Options

| option | why not |
|---|---|
| Keep one store, and walk the chain of hashes at each start | A start grows with the chain's age, and a whole chain does not show that the index is whole. |
| Keep one store, and rewrite what fails | A table with a bad checksum also fails every compaction that reads it, so the store must go, and the blocks with it. |
| A sealed index for each run of blocks, mended alone | A search by id would ask 15,000 files on a chain a year old. |
| **Blocks in plain files, and an index that can be thrown away** | chosen |

The options that were not chosen were argued, and not built.

**Blocks.** A file holds 1,024 of them, behind a table with a slot for each: its place in the consensus log, its offset
and a SHA-256 digest. There is no manifest to lose. A deleted file, a short one, a bad digest and a block that never arrived all look the
same, and have one cure: ask each peer in turn. Because a slot holds the place in the log, there is no separate mark
either. A start takes the newer good snapshot, and replays blocks until one fails. If that leaves the
state old, the boot gate already knows what to do.

**The index** stays in Pebble, *without* a write-ahead log. Then whatever a damaged manifest leaves is a past state of the whole
store. Each block's batch also writes the set of heights covered, so that state tells the truth about itself. A query names the first block
that could hold its answer, and says "not found" only if all from there on are covered. For an expired move that is its
lifetime of 1,000 blocks; for a payout, the blocks since the request. With the write-ahead log switched on again,
`TestEveryFileDamagedInTurn` gets a wrong answer at once: delete Pebble's marker of the manifest, and it replays
the newest set over an empty store.

The price is that one bad bit in the index costs a rebuild of all of it, from local blocks, the newest first.
Meanwhile the replica says `unavailable` for what it has not reached, and clients ask another. Passing the question to a peer would
spare them one round trip, but they must fail over anyway.

**A return.** The snapshot comes from the sender's memory, so the sender's disk does not matter. The blocks since the older recorded
state come from any peer. The rest is the same work as mending.

## Time to rejoin

    go test ./internal/replica -run TestTimeToRejoin -v -hours 24 | grep measured

Three replicas in one process, on six cores of a busy machine, with real disks and loopback. The chain has the reference constants,
40,000 withdrawals an hour, 16 accounts and no machine states, so a real one adds a constant. Each figure is the median of three.
"Before" is the same test on the last commit with the old archive.

| age of the chain | blocks | votes, before | votes now | whole now |
|---|---|---|---|---|
| 3 hours | 5,400 | 0.58 s | 0.49 s | 0.83 s |
| 1 day | 43,200 | 5.3 s | 0.51 s | 10 s |
| 4 days | 172,800 | 20 s | 0.59 s | 45 s |

Becoming whole takes twice as long as the old copy did. The mender rests for a third of the time, so that new blocks do not
wait for the disk, and it checks each block against the next. At this rate a year takes over an hour, during which the
replica counts as a lost disk. No chain older than four days was measured.

## Scrubbing

Every 30 block times a replica reads its log, both snapshots, the blocks since the older, and 256 MiB each of older blocks and of
tables. It waits longer if that would take more than a twentieth of its time. What a restart needs comes first because rot that
nobody notices adds up: three replicas could rot a week apart, and be found out by one power cut. Reads go through the
kernel's cache, so a bad sector under a cached page is found only once the page is dropped.

## What went wrong on the way

- A version number in a file's header is no use alone, since a flipped bit makes it a version from the future, and the node
  must then refuse to start. The version is in a label with a digest: a bad label is damage, and a good one is believed.
- The same goes for `genesis.json`, where one bit makes a valid genesis of another chain. It now names its chain. A replica
  with a bad copy runs on a peer's. A spare copy in the data directory would have cost 144 MB, and been lost with the disk.
  ([Later](stealing-disks.md#the-fixes), a replica came to save one once it has found damage.)
- Pebble refuses to open if its `OPTIONS` file does not parse, though it uses nothing in it. In the first drill that threw away five good
  logs and two good indexes. The file is now ignored.
- The first scrubber checked the index's tables but not its manifest, which only a start reads. It now opens a second, read-only
  Pebble on the live files, as a start would.
- The index can outlive blocks that a start no longer finds. They then seemed to be held until the scrubber came by.
  A start now doubts every indexed block beyond the last that it replayed.

## Evidence

`TestEveryFileDamagedInTurn` damages each file of an archive in eight ways, stopped and running, and questions it before and after
it is mended. `TestEveryKindOfFileDamagedInTurnNeedsNoOperator` does the like to replicas on sockets. `scenarios/rot.toml` damages 130 files of
real processes in a little over four minutes. In its first run the checker judged 27,410 answers about withdrawals, 16,367 of them about one more than 200 blocks old,
and found none wrong. The replicas logged damage 79 times, for their 104 damaged files. The rest are presumed to have hit bytes that nothing reads, or
files that were replaced first. All five archives passed the audit. With the check of coverage taken out of the index, the same
scenario fails with ten wrong reads, so it can fail.

The drill's `rot` only flips bits. So one run of the same load had 103 files and whole directories cut short or deleted under running replicas, by a
script, one every two seconds. Every promise held, and the audit passed. It did show that the store of states could not
write once its directory was gone, which is now mended.

Thirty-three rules of the archive, the log and the gate were broken by hand, one at a time. The tests missed six, among them
a payout that is looked for in too few blocks. Each of those now has a test that fails without it.
