# The drill: causing faults from outside, and measuring honestly

> The censor and the tap described here came before the seats had a port of their own. They later held back offers, as [the seat's entry](old/seat.md#the-drills-censor)
> describes. Answers in advance are gone too, and the counts of moves are from plain bisection, which [wide splits](wide-splits.md) replaced.

## The problem

Scenarios ask for ten kinds of fault, and for censorship that holds back what a validator sends while it
still hears. The nodes must be the ones we ship, with no fault code in them, and a drill must run for a
user with no privilege, several at a time on one machine.

## Links: proxies, not the kernel

| option | for | against |
|---|---|---|
| network namespaces and a firewall | real packet loss | needs root; cannot tell a submission from a read on one HTTP/2 connection |
| a fault hook in the transport | exact | fault code in the node, which then differs from the one that ships |
| **a TCP proxy on each link, and an HTTP tap before each honest validator's replicas** | no privilege; one-way faults; sees each submission and its receipt | bytes are held, never lost or reordered; the proxies use CPU |

The tap gives two things that nothing else does. A censor holds `Submit` alone, so the validator keeps
hearing blocks and sees healthy replicas, which is the hardest case for it. And `recovery_blocks` can be
measured as it is defined, until each move due at the restart is committed *or waiting in the pool*,
without asking the validator about itself: a move counts from the moment it passed the tap, but only once
its receipt shows that the pool took it. Lost and reordered packets are left to the consensus simulation.

The proxies share a process with the attackers, whose work can fill every core, so a starved proxy could
pass for a slow honest validator. The report now gives how late that process wakes (`lag_p99_ms`). We
bounded the attackers' parallel work and gave the process four threads a core. In one pair of runs
(1,000 lies, four cores each, the machine's load average about 150) the lag was 90 ms before and 57 ms
after. That is one noisy pair and proves little; the figure is there so that a disturbed run shows.

## A slow disk with no privilege

A device-mapper delay or a cgroup's `io.max` needs root. A FUSE file system needs a mount helper, and slows
every read even when the fault is off. `LD_PRELOAD` does nothing to a static Go binary. We chose a seccomp
filter with user notification, which any process may put on its own children: the kernel stops each `fsync`
and `fdatasync` and asks the drill, which lets it go on after half a block time. Only nodes that a scenario
may slow get the filter. It does not slow reads, or writes that the page cache absorbs.

## An old disk

Copying a running database gives a disk that never existed, and freezing a node for the whole copy is a
fault of its own. The drill copies while the node runs, then freezes it only to copy what changed.

## No process left behind

A parent that is killed runs no cleanup, so Linux's parent-death signal does it. That signal follows the
*thread* that started the child, and Go moves goroutines between threads, so each child has a locked thread
for its whole life. The same thread passes on its cores and its seccomp filter. Other systems get only the
ordinary cleanup. On two cores a test then caught Go handing us the *main* thread, which never ends and
whose cores stand for the whole process; a child is now never started from that one.

Peak memory is read from `/proc` while a node runs and just before it is killed. The figure that the kernel
gives for an ended child starts from the parent's own peak, and the drill can hold gigabytes.

## What we got wrong

- **`games_500` fired too late.** It waited for as many nodes under dispute as the scenario asked for lies.
  In `smoke` only 14 of 16 lies could be distinct, so it fired by its fallback, at the first proof. It now
  asks the attackers how many they really made. That was still too late, and the smoke test caught it
  once the validator had become quicker: lies at neighbouring steps part only in the block that proves
  them, so the wipe found the games over. Lies within four steps now count as one game.
- **Our first flood was too easy.** With `self_play` the liars made most of the honest side's moves, since
  equal nodes merge, and the wipe fell inside the censored ticks. Now the honest validator must make 50,000
  moves itself, and the censorship comes at the first proof, where the lies' paths have parted and their
  timers run.
- **Two epochs' faults can share one restart.** Random scenario 65 killed the validator in epoch 1 while
  epoch 2 had it down already, and only epoch 2's `restart` fired. Now both do.
- **A free port did not stay free.** Nodes took ports below 32,768, where Linux usually starts the ports of
  outgoing connections. On a machine whose range starts lower, one of those took a replica's port while a
  large genesis loaded. They now lie between 10,000 and 16,383.

## Readings that we chose

The words of a scenario could be read in more than one way; [docs/scenarios.md](../docs/scenarios.md) states each choice. Where there were two
readings we took the one that is harder on the bridge: `stale` goes back a whole epoch; `isolate_peers`
takes a validator's replicas away too; failing over and rebuilding are never `imposed_blocks`; and a move
that a censor holds is not in the pool.

One reading goes the other way. Liars who enter late can lose before any
proof exists, and `step_proof` would never fire through no fault of the scenario. It then fires at the
confirmation, with a note in the report. With no attack, one that walks away, or one that starts early and
moves at once, it still fails the run.

## Stuffing, and a crowd

`kestrel drill scenarios/stuffing.toml` and `scenarios/crowd.toml`, on 16 cores of an AMD EPYC, one run each:

| | longest wait (window 100) | full blocks | best lie | `save_p99_ms` | CPU of each replica |
|---|---|---|---|---|---|
| stuffing: 3,184 lies that play each other, full blocks and garbage | 183 | 81 | 0 | 552 | 71 to 238 s |
| crowd: 200 validator processes, 50 honest, 600 lies | 103 | 0 | 0 | 1,763 | 16 to 22 s |

The first run of `stuffing` failed its limit of 1,500 ms, with 2,956. It had 8 cores that it shared at a load
average near 100, and came before the replicas learnt to take turns among a flood of calls. The limit was
not changed; we did not separate the two causes. It is a limit on time, so the scenario needs a quiet machine.
The first run of `crowd` was stopped unfinished on the same crowded cores.
