# Carrying 9 MiB blocks on Raft

**Problem.** A block can be 9 MiB and the state gigabytes, and a dead leader should be replaced in about a
second. So nothing large or slow may stand between a leader and its heartbeats. The options below were
weighed by argument; only the chosen ones were built and measured.

- **Disk.** Raft's usual loop syncs before it sends, so a slow disk silences a leader. *Chosen:* its
  asynchronous writes, with the log also in memory so that the core never reads a disk. The price is that a
  leader whose disk hangs keeps its post, so it hands over after five timeouts without applying anything.
- **Links.** One connection, or HTTP/2 streams over one, would queue a heartbeat behind a block. *Chosen:* two
  connections to each peer, and a third for a state. Raft also repeats its append to a follower that it is
  probing at *every* heartbeat, ten blocks in one timeout; those appends go empty instead.
- **Dead connections.** After a partition, TCP can take long to retry. Both ends send a pulse, and redial after
  two seconds of silence.
- **Snapshots.** A pushed snapshot must hold everything, since the leader does not know what the follower has.
  *Chosen:* Raft's message only names a position. The follower pulls, says what it holds, and keeps what
  arrived if the stream breaks. The boot gate uses the same path.
- **The commit index is not stored.** The state machine's position stands in for it, which saves a write a block.
- **Certificates** name a replica, not an address, and never expire, so a proxy or a wrong clock cuts nobody
  off. The authority's key is thrown away. The price is that a stolen key cannot be revoked but by issuing all five anew.

Five replicas in one process, on real sockets with TLS and Pebble on a filesystem in memory (so no time for
syncs), at the default timeout of 800 ms. Median and worst of 20, on a shared 32-core AMD EPYC:

    go test ./internal/replica/consensus -run xxx -bench . -benchtime 20x

| | no delay | 80 ms round trips |
|---|---|---|
| from a leader's death to the next entry | 892 ms, 1,155 ms | 1,127 ms, 1,656 ms |
| from an empty disk to the first read (up to 200 small entries) | 150 ms, 152 ms | 1,005 ms, 1,045 ms |
| a 9 MiB entry, from proposal to applied | 94 ms, 478 ms | 141 ms, 423 ms |

No large entry cost a leader its post. The delay is added by a proxy, so TCP's slow start is not in these figures.

**A failure on the way.** A stop first gave Pebble five seconds to close, because on a full disk it retries for
ever. Under the race detector a healthy flush of 16 MiB entries took longer, and a clean stop reported a dead
disk. Now the wait is cut short only after the disk has reported an error.
