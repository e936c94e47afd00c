# The boot gate, with snapshots and a real Raft

**Problem.** Raft is unsafe if a voter comes back with an old or empty disk, and a replica cannot tell that its disk is old. So after every start it
waits behind a *gate*, and neither votes nor answers until it has a log that holds all that it may have promised. That log is its *goal*.
There are two ways out. The *warm exit* needs a majority of the replicas to be running without it. Their leader commits a `Rejoin` entry for it, which is then the goal. A follower [can carry that exchange](bugs/bug-411-a-gate-that-needed-the-leaders-link.md). The
*cold exit* needs a report from every other replica, and the goal is then the best log among them. A *nonce* ties each answer to one start.

The gate was designed on a model with no snapshots, no reads and instant disks. Does it hold
around etcd's Raft? It is needed: with the gate off, the simulation breaks 89 of 100 seeds at three
replicas (22 commit two entries at one index, 12 elect two leaders in a term, 55 trip an assertion).

## Holes, and what closes them

All were found by reading Raft's source against the argument, before the simulation existed.

| hole | how it goes wrong | rule |
|---|---|---|
| The leader's old `Match` | A leader sends entries before its own disk has them. A follower acknowledges, is wiped, and takes the cold exit from reports of what is *on disk*. The leader still counts it. | A report gives the log in memory. (A warm exit ends beyond any old `Match`.) |
| A snapshot from the future | Behind the gate, a replica imports a state that was committed in a later term than its goal's. Raft answers an old leader's appends with the commit index, so it would acknowledge entries that it never had. | The gate learns no commit index from a peer, and after an import it starts again under a new nonce. |
| A snapshot without its state | Accepting Raft's snapshot message is an acknowledgement. | The state is imported and durable first. |
| A crash during recovery | Replacing the log by the best one can leave the disk with neither. | Only conflicting entries are removed, as a follower would. |
| Two exits at once | A cold goal, taken up again after a warm fetch, overwrites newer entries. | One goal at a time. Giving one up discards every report. |
| A term without a trace | A replica that crashed halfway holds entries of a later term than the one it stored. | It reports the higher of the two. |
| An old answer to a read | Read numbers start again at boot, so a delayed answer frees a new reader at an old index. | Questions carry the nonce, as do probes and fetches. |
| A ledger of one | Raft answers a lone leader's read at once, before it has committed in its term. | No read until it has applied its term's first entry. |
| Two disks | The log and the state machine can go back to different moments. | The machine stores the term with its index. A log that does not hold that position restarts from it. |

Raft's own messages from before a reboot need no fence. Each was true when it was sent; a replica never
leads again in a term that it may have led, and holds all that it may have acknowledged.

## What it still assumes

- At any moment, the replicas that have lost a disk and not yet passed the gate are a minority.
- An earlier boot is dead. Two processes with one certificate, or a resumed image of memory, break it. [A new key](places.md) does not.
- It is an argument, a search and [a small model](../proofs/README.md), not a proof.

## Evidence

    go test ./internal/replica/consensus -run 'TestSimulation$' -v -seeds 10200 -timeout 1h

The real core ran under loss, repeats, long delays, one-way partitions, pauses, slow disks, dropped writes
and lost disks. No seed failed at one, three or five replicas. At five, that was 235,851 lost disks,
13,075 warm exits, 175,226 cold exits, 59,168 imports and 1.27 million checked reads. The cold exit
usually wins the race when everyone is up, since it needs two round trips and no disk but its own.

**The search is weaker than it looks.** Seventeen rules were taken out by hand, one at a time, with up to
500 seeds at each size. The search noticed ten. It missed the second round of probes, the vote for itself,
waiting for `Rejoin` to commit, the nonce on reports, and removing only conflicts; and it caught ignoring
the peers' term in only one seed. Each of those now has a script in `gate_test.go` that fails without it, as
does the one rule about bandwidth. One change no test notices: opening the gate before its last write is
synced. Every vote and acknowledgement waits behind that write anyway.

The first versions of two scripts passed *with* the rule taken out, because they lost a fetch or let a
`Rejoin` lengthen a log. A script proves nothing until it has been seen to fail.

**The first start counts too.** `TestFaultsUnderLoad` once stalled for good. Three replicas had elected a
leader and committed within milliseconds, and the test killed two replicas while another was still behind its
first gate. That is three faults, and the stall is the design's price. The test now first requires all five to
answer, as it already did between faults. A drill or an operator must wait for the same.
