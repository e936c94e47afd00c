# Floods in a drill

> A flood still runs in this way. The ports that it met here have been replaced, by [rounds](rounds.md) and [turns](turns.md).

**The problem.** A flood of worthless calls had bought a theft, and no scenario could have found it. `stuffing.garbage` sends
a few hundred requests a second, through the same proxy as the users. [`internal/lab/flood`](../internal/lab/flood/flood.go) attacks both ports from
many addresses. The difficulty is that it shares one machine with its victims and with the drill that judges it.

**Where it runs.** The drill's proxies carry the honest validator's moves. A flood that starved them would be a censor, and
the ledger would be blamed for the ticks.

| option | why not, or why |
|---|---|
| all in the drill's process | Its tens of thousands of goroutines would queue ahead of the proxies'. |
| a process at the lowest priority | It would be weakest exactly when the machine is busiest, and so prove little. |
| all in a process of its own | `copies` and `withhold` need the true history, which would then be hashed a third time, and too late to race the honest claim. |
| **a process on a quarter of the cores, but those two kinds in the drill's** | They send little but what the leader asks for. The report's `lag_p99_ms` shows whether the drill was disturbed. |

**A flood that hurts only itself.** The first `garbage` opened 48 connections to each replica from two hosts. It reported 1.4 million
calls, and none answered. A host's connections share its turn, so no request was ever read to its end, and nothing reached the
leader. The drill would have passed. We saw it only because the report counts answers as well as calls. Now each host has one
connection, which sends one sort of junk for ten blocks and then another, and 10,000 calls were answered in the same run.

**The users prove nothing about the public port.** They all come through one proxy, which has to be exempt from its limits. So
each flood has a bystander at an address of its own, who is not exempt, and whose query and move are timed.

**What is recorded.** The checker reports any move in a block that nobody sent. With `copies`, 199 seats send every due move, and
recording all of that would fill the disk. The flood records a true move only if it was accepted or never answered. It
records no junk, so junk that reached a block would be reported.

**Liars keep a turn.** The leader reads two connections of each seat. A flooding seat uses both, unless it also plays lies.
Otherwise the flood would keep the lies out, and the honest validator would have nothing to answer.

**Copies can lose every race.** The test of `ports.toml` required that the leader had asked for at least one of the `copies`. On two cores it once
failed, with 78 offered and none requested, although every promise had held. The leader asks only for a move that is still due, and these seats must first hear of
the block and work their moves out, as the honest validator does. We did not trace that run, but the test was wrong to count on their winning. It now requires that they make offers. Another test, with
no validator to race, requires that their offers are requested, sent and accepted.

**What the floods found.** Each row is one run at the reference constants, with 3 million accounts and 500 lies. All but the last ran
on one 8-core virtual machine, which most floods kept fully busy. No lie gained a tick in any of them.

| flood | seconds a block | longest gap | largest replica | bystander's longest visit |
|---|---|---|---|---|
| *before wide splits, in epoch 1, with offers closing at half a block* | | | | |
| `garbage` | 2.25 | 2.7 s | 1,203 MiB | 2.9 s |
| `copies` | 2.01 | 2.0 s | 683 MiB | 2.1 s |
| `withhold` | 2.16 | 2.4 s | 676 MiB | 2.5 s |
| `slow` | 2.21 | 4.3 s | 1,613 MiB | 4.2 s |
| `handshakes` | 2.01 | 2.1 s | 717 MiB | 2.1 s |
| *with wide splits, and offers closing at three eighths* | | | | |
| `uploads`, in epoch 2, stopped after 62 blocks | 2.0 | | 1,444 MiB | |
| `downloads`, in epoch 2 | 2.08 | **9.9 s** | **3,759 MiB** | 7.1 s |
| `door.toml` | 2.23 | 5.6 s | 2,598 MiB | 3.3 s |
| its attack, in epoch 1, from 21 other machines | 2.13 | 2.6 s | 1,080 MiB | |

- *Offers closed too late.* Half a block for offers and half for patience left nothing for the leader's own work, during which the
  seats' clocks stand still. `garbage` met the limit of 2.25 s by less than a millisecond, and from 21 machines the first 36 blocks took 2.4 s each.
  With three eighths that run took 2.13.
- *The collector doubled the flood.* Under `downloads` the live heap levelled off near 1.5 GB, and Go let it grow to twice that. A replica now
  collects at one and a half times. With that, and later changes to the seats' clocks, 124 blocks of `door.toml`'s attack in epoch 1 took 2.15 s
  each and 1,851 MiB. The real cause was [a leak](old/flood-slack.md).
- *The long gap under `downloads`* came in the flood's first blocks. [Finding slack](old/flood-slack.md) has the causes, and the later runs.
- *From separate machines the public port's garbage was weak.* Each machine is one host, so its slow connections pushed out its own
  garbage. Each replica dropped 2.5 million connections, and the leader read 29 million offers. The links were tunnels that use the machines' own cores.
