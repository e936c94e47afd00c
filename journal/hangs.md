# A call that never returns

**The problem.** An hour of trying got three thefts paid with an honest validator running. Each time it waited for ever: for a graph that other
seats held, for a follower whose reads hung, and for its own log. The follower and the validator both said `ready` throughout.

## A replica's disk

| option | why not, or why |
|---|---|
| A deadline on each query | It mends one caller. No timeout tells a slow link from a dead disk, and the follower's probe said that it was serving. |
| End the process when a call is overdue, as CockroachDB does | Every restart passes the boot gate. A pause of a disk that three replicas share, or of one while two are lost, would become an outage that needs all five. |
| Pebble's own check of a disk's health | It watches only writes, and goes by the wall clock, so it would blame the disk for a paused process. |
| **Watch every call, and withdraw while one is overdue** | Chosen. |

The rule is in `consensus/core.go`. While a call has lasted five election timeouts, the replica passes no barrier, proposes nothing, hands over the lead
and stands for no election. All that already follows from a failed barrier then sends its clients elsewhere. It still votes, so two hung disks and a
dead leader leave a quorum, and it comes back by itself. Whoever makes blocks has had no call overdue, so if every disk hangs the clocks stop, and no lie gains.

The cost is that one stuck read of an old block takes a whole replica out of service. Nothing says which locks that read holds, so it is the only safe guess.

**A wrong turn.** The first idea was to clear `View.Leading`. But a leader whose disk then answered would lead again in the same term, with
its last block still unapplied, and would build a second one of that height. Only new proposals are refused. The simulation found another slip: each entry that a
hung leader applied put off its handing over.

## The log

A line goes into a queue of a megabyte, or is dropped and counted. A daemon that has stopped waits 2 s for the queue, and then exits without printing its error.
One hole remains: Go's runtime writes a panic's trace itself, so a daemon that panics while its log hangs does not exit. `NodeDown` fires.

## Hanging a real process

`slow_disk` already stopped flushes with seccomp. But files and sockets share `read` and `write`, and a filter cannot tell them apart, so stopping those would
put the drill into every packet's path. FUSE and a frozen file system need privilege, and ptrace stops every call. So the drill opens each file of the data directory
on the process's behalf, under a high descriptor, and the filter stops only that range. It knows nothing of any node's files. A page fault in a mapped file escapes it, though the `mmap` does not.

## What was measured

`hang.toml`, one run of each, on machines of 8 cores. These were taken before the seats' port was replaced, when the validator still fetched its inbox from one replica at a time.

| build | epoch 1: a follower's reads | epoch 2: the leader's disk, the validator's disk and log |
|---|---|---|
| as committed | the best lie reached 3 | the best lie reached 0; the longest gap between blocks was 3.9 s |
| with no watchdog | a lie won, and $1,408M was paid out in place of $3.9M | |
| with a log that blocks | the best lie reached 3 | a lie won, and epoch 1's payouts waited 660 blocks |
| with a leader that never hands over | every lie was refuted | no block for the 12 minutes of the hang |

With the graphs held, a restarted validator waited 33 s and then won, where it had waited for ever.

The kernel saw replicas make 187 kinds of call, counting each system call on each sort of file. Each was hung in a drill of its own, on the leader and a follower, and every promise held in all of them. Eight
were not made while they hung, among them the closing of the locks. That takes 13 minutes on 8 cores, so the long tests take each system call on all files at once.

    KESTREL_LONG=1 go test ./scenarios -run EachKind -every-file -timeout 1h
