# Results while only the leader heard the seats

These runs were in the manual until [every replica heard the seats](../hearing.md). All are of the hourly chain.

    kestrel drill scenarios/NAME.toml --out out/NAME.1
    go run -C tools ./results "$PWD/out" "$PWD/docs/results.md"

The second command writes every table that names a commit in its corner, from the drills' reports. Each cell is the worst of a scenario's runs, and a run that broke a promise or
missed a limit is marked. Each drill had an 8-core AMD EPYC virtual machine, on which the validator shared the cores with the replicas, the users and the liars.
The check from outside is apart.

**No lie won, and no withdrawal was lost, late or paid twice, in any run that reached its payouts. Three runs of the 42 failed:**

- `sybils` failed both. Its slowest bid took 2 blocks in one run and 3 in the other, where it allows 1. In each, 99 bids in 100 took one block. It had [passed once](../full-pool.md) at `a213a99`, where the validator needed
  30% less processor time for the same work, so we suspect slower machines. [Two causes](../bugs/bug-48-a-pool-that-expires-at-once.md#sybils) have since been traced in new runs, and one run after mending them failed too, with 2 blocks. It passed once more after a third was mended.
- `overload` stopped after 47 s in one run, because its generator fell behind on its share of the eight cores. The other saved 1,992 a second, with a p99 of 2,363 ms.

The first two runs of `cold` were lost because we gave them a disk of 8 GiB, which filled. They were run again on a larger one. `alone` passes under [a corrected rule](../checker.md#the-round-in-which-a-validator-comes-back) of the checker's.

**These tables are older than the fixes [below](#what-later-fixes-cost),** and than four earlier ones. Three of those are to how a seat [leaves a bad path](../stealing-rounds.md) to the leader, and one to how a replica closes its index. With the first two, at `503ef95`,
`storm`, `jam`, `flood` and `hang` each passed once more. [Later runs](#scenarios-played-since-the-fixes) have them all.

## The longest wait

A wait runs from an epoch's close to its last payout. The floor is 302 blocks: one to claim, the window of 300 ticks, and one to pay.
The promise is 640 blocks and 1,281 s, and no lie can pass 222 ticks while the assumptions hold. These use the reference constants, with the epoch shortened to what its load needs. There are five replicas, 3 million accounts,
about 4 billion executed steps, and one honest validator. With epochs of an hour, a user waits up to an hour more for the close.

| at `860f829` | runs | lies | wait, blocks | wait, s | best lie, of 300 | full blocks | longest gap, ms | save p99, ms | elections |
|---|---|---|---|---|---|---|---|---|---|
| `quiet` | 2 | 0 | 302 | 604 | 0 | 0 | 2,003 | 1,993 | 0 |
| `crash` | 2 | 500 | 302 | 604 | 6 | 0 | 2,003 | 1,992 | 0 |
| `flood` | 2 | 2,400 | 313 | 626 | 117 | 10 | 2,476 | 1,996 | 1 |
| `siege` | 2 | 3,184 | 436 | 872 | 116 | 16 | 2,024 | 1,995 | 0 |
| `worst` | 2 | 3,184 | 550 | 1,100 | 211 | 33 | 2,003 | 1,994 | 0 |
| `storm` | 2 | 3,184 | 549 | 1,098 | 211 | 32 | 2,480 | 2,014 | 0 |
| `jam` | 2 | 1 | 302 | 604 | 0 | 0 | 2,006 | 1,995 | 0 |
| `swamp` | 2 | 500 | 302 | 604 | 0 | 0 | 2,167 | 1,990 | 0 |
| `hang` | 2 | 500 | 302 | 606 | 2 | 0 | 4,163 | 1,995 | 1 |
| `cold` | 2 | 500 | 312 | 629 | 67 | 10 | 4,366 | 4,377 | 2 |
| `wiped` | 2 | 2,400 | 313 | 626 | 118 | 10 | 2,493 | 1,994 | 1 |
| `alone` | 2 | 500 | 311 | 32.6 | 100 | 0 | 932 | 113 | 1 |

- `flood`, `hang` and `wiped` kill or hang the leader, so their gaps include an election. `alone` destroys it, and has blocks of 100 ms.
- **`cold` got worse.** Its leader changed once in one run and twice in the other, before any fault. At `e5cb0bb` it never did, and the longest gap was 2,824 ms. The likely cause is the new rule that [a late leader hands over](../slow-leader.md).
- `worst` spends both budgets, which are 210 ticks. `storm` is the same while 199 seats flood their port in every way, and users withdraw throughout.
- In `jam` 198 seats risk no bond and only flood. At `3722c91` such seats could stop all blocks for as long as they liked. `swamp` floods both ports.

This is what the defence cost. The processor time is 25% to 50% above that of `e5cb0bb`, on other machines. [The comparison on one machine](#against-earlier-commits) is the fair one.

| at `860f829` | runs | bonds | moves | processor, s | validator, MiB | replica, MiB |
|---|---|---|---|---|---|---|
| `quiet` | 2 | 1 | 1 | 151 | 609 | 545 |
| `flood` | 2 | 1 | 9,526 | 277 | 590 | 1,088 |
| `siege` | 2 | 1 | 12,717 | 397 | 944 | 1,057 |
| `worst` | 2 | 1 | 11 | 164 | 585 | 1,305 |
| `storm` | 2 | 1 | 11 | 149 | 596 | 1,385 |
| `cold` | 2 | 1 | 2,085 | 335 | 1,865 | 3,059 |

In `cold` the attacker has built the largest state and the costliest inbox that it can, two replicas are gone, and 199 seats download. The validator is wiped at the close, and killed again in mid-game.
The targets are 160 s and 10 s. That state still compresses, and `kestrel params` allows 205 s for one that does not.

| at `860f829` | runs | after the wipe, s | after the kill, s | paid |
|---|---|---|---|---|
| `cold` | 2 | 108 | 5.8 | 2,051,000 |

### Against earlier commits

Each earlier commit took turns with `860f829` on a quiet machine, with fresh seeds. They played `flood.toml` at a quarter of the time, so with blocks of 500 ms and 2^30 steps.
Each cell is a range over three runs, or six in the last column. [The journal](baseline.md) has the commands and every run.

| | first version, `6287170` | seats that offer, `3722c91` | a ledger that asks, `860f829` |
|---|---|---|---|
| `wait_max` | 498 to 499 | 314 | 313 |
| `wait_max_s` | 254.4 to 257.4 | 163.4 to 165.7 | 157.1 to 157.5 |
| `false_timer_max` | 28 to 109 | 110 to 112 | **111 to 112** |
| `recovery_blocks` | 22 to 23 | 12 to 13 | 12 to 14 |
| `honest_cpu_s` | 157.6 to 168.0 | 87.8 to 88.8 | 86.8 to 90.9 |
| `honest_rss_mib` | 580 to 607 | 454 to 474 | 466 to 478 |
| `replica_rss_mib` | not reported | 1,208 to 1,273 | 1,143 to 1,169 |
| `block_gap_max_ms` | 938 to 1,129 | 1,495 to 1,645 | **1,222 to 1,589** |
| processor-seconds of the whole drill | 1,515 to 1,633 | 1,217 to 1,307 | **1,355 to 1,445** |

The wait in seconds is 4% shorter than at `3722c91`, and 38% shorter than at first. The largest replica holds about 75 MiB less than at `3722c91`. The validator's recovery, processor time and memory are better than at first, and no better than at `3722c91`.
The figures in bold got worse. The drill takes 12% more processor time than at `3722c91`. Lies come at least two ticks closer than at first, the longest gap between blocks is longer, and the replicas spend a third more processor time.
The validator's memory was down to about 400 MiB at `e5cb0bb`, and that gain is gone.

### Against the number of lies

`tools/sweep/run` plays these at full size, with no fault and no censorship. Each is one run at `764ad2e`, which had the same game but the earlier seats' port.

![Honest moves, CPU, bonds and the wait, against 1 to 3,184 lies](lies.svg)

### On separate machines

Five replicas stood in three sites, with round trips of 40, 60 and 80 ms and links capped at a gigabit. One honest validator had 100 Mbit/s and a round trip of 100 ms. 150 seats told 2,400 lies, and
conspired to be asked for copies of the largest moves. The window was 60 ticks. Each row is one run, at `7628821`, and the bytes are for each block of the dispute.

| the validator's TCP | best lie | longest gap, ms | the leader reads, MB | and sends |
|---|---|---|---|---|
| BBR | 1 | 2,002 | 11 on average, 44 at most | 23, and 40 |
| CUBIC | 1 | 2,003 | 11, and 49 | 22, and 49 |
| Reno | 1 | 2,001 | 11, and 23 | 32, and 63 |

The leader used to send 215 MB a block, and the longest gap was 2,873 ms ([journal](scale.md)). Under 1.5 Gbit/s of raw packets the best lie stayed at 1, and reached 15 with [the rule on jams](../jam.md) turned off.

## Money in seconds

`fast` sells 40,000 withdrawals beside two hostile providers, and wipes one of the two honest ones. `undercut` has eight hostile and one honest. `bank-run` sells over half of
400,000 while stuffers fill the blocks. Times run from first asking for quotes. At `3722c91` the slowest in a hundred took 4,020 ms in `fast`, and 4,219 in `bank-run`.

| at `860f829` | runs | bought | share of the valid | at the first try | overdrafts bought | cash p50, ms | cash p99, ms | wait, blocks |
|---|---|---|---|---|---|---|---|---|
| `fast` | 2 | 38,000 | 1 | 1 | 0 | 1,182 | 1,969 | 302 |
| `undercut` | 2 | 950 | 1 | 0 | 0 | 526 | 930 | 82 |
| `bank-run` | 2 | 229,584 | 1 | 1 | 0 | 1,203 | 1,987 | 315 |

In `sybils` half a million accounts fill the users' lane, and blocks take 1 s. These are in blocks.

| at `860f829` | runs | to save with a bid | to save for free | to cash, with nothing on the ledger | wait |
|---|---|---|---|---|---|
| `sybils` | 2, **2 failed** | 3 | 256 | 1 | 303 |

## A crowd at the public port

Each user has a host and a TLS handshake of its own, and tries one replica once. `rush` offers 1,000 a second, and `mob` 300 beside a flood from 5,000 hosts and 500 lies.
`overload` offers 6,000. In `burst` 100 a second come together with 4,000 fresh hosts.

| at `860f829` | runs | share saved | saved a second | save p99, ms | longest gap, ms | replica, MiB |
|---|---|---|---|---|---|---|
| `rush` | 2 | 1 | 978 | 2,089 | 2,001 | 553 |
| `overload` | 2, **1 failed** | 0.2901 | 1,619 | 3,334 | 2,002 | 704 |
| `mob` | 2 | 1 | 293 | 2,088 | 2,003 | 634 |
| `burst` | 2 | 0.9241 | 87.6 | 2,406 | 2,004 | 669 |

**One replica holds about 2,000 a second, and five hold 10,000.** The five had a machine each, and saved 10,090 of 15,000 a second in one run at `8fefd7b`. The limit is a replica's 4,096 places, since each user keeps one until the next block.

Enough fresh hosts shut some users out, though blocks kept their pace. With 9,000, about one in ten was not saved within 20 s ([journal](../stealing-turns.md)). With 62,500, an earlier commit's `mob` saved 37%. A swamped port now [lets newcomers in by lot](../bugs/bug-32-cheaper-hosts-kept-every-user-out.md).

## Day two

`upkeep` plays 36 short epochs with a retention of a minute. It replaces every replica's key and the validator's, and wipes a replica and the validator after pruning.

| at `860f829` | runs | paid | disk at the end, against half-way | best lie |
|---|---|---|---|---|
| `upkeep` | 2 | 529,200 | 1.1278 | 13 |

With pruning off, one run at `503ef95` gave 1.83.

## Scenarios played since the fixes

These are the scenarios that CI does not play. Each ran on eight cores of one machine of 32, whose other cores were busy. Each passed its one run, unless it is named below.

| at | cores | passed |
|---|---|---|
| `42e5bfa` | its own | `storm` (549 blocks, and a best lie of 211), `ports`, `mob`, `burst`, `rush`, `overload`, `stakes` |
| `42e5bfa` | shared | `quiet`, `lies`, `demo`, `rotation`, `latecomers`, `relay`, `attrition`, and `control`, which failed as it must |
| between that and `d1fb93a` | its own | `swamp`, `jam`, `crowd` |
| `d1fb93a` and `9c8844f` | its own | `sybils`, `hang`, `fast` |
| `a7b0e0a` and `f30b677` | its own | `crash`, and `rotation` again |
| `f605f86` and `2335c40` | its own | `worst` (550 blocks, and a best lie of 211), and `storm` again (549 and 211) |
| `ccd0d73`, `97206fd` and `142e789` | its own | `cold` (312 blocks, and recoveries of 130 s and 7.6 s), `alone`, `bank-run` |
| `fe19b35` | its own | `wiped` (a recovery of 23 blocks, and a best lie of 124), `worst` (549 blocks, and 211), `jam` |

- **`stuffing` failed,** and paid nobody. That was [bug 154](../bugs/bug-154-a-storm-of-calls-that-fed-itself.md). It passed with the fix.
- **`worst` failed on shared cores,** where other programs kept its leader waiting for 1,227 s of 2,290. It broke no promise, but missed five of its limits, with a wait of 854 blocks. It passed on cores of its own.
- **`cold` failed at `95f5f97`.** It broke no promise, and paid 2,051,000 withdrawals. But its wiped validator took 214 s to recover, where the limit is 160, and its killed one 21 s, where the limit is 10.
  The host was withholding a quarter to a half of the machine's time, and the validator waited 168 s for a core. It passed at `ccd0d73`, while the host withheld about a twentieth.
- **`wiped` failed at `55cd9b5`.** It broke no promise, and the best lie reached 154 ticks. But its validator took 55 blocks to recover, where the limit is 30.
  The host was withholding about 40% of the machine's time just then. It passed at `fe19b35`, while the host withheld about a twenty-fifth.
- **`worst` failed at `63e7a33`,** while the host withheld about half. It broke no promise, and the best lie reached 214 ticks. But the wait was 572 blocks against 560, the excess 62 against 50, and the longest gap 3,188 ms against 3,000.
  It passed at `fe19b35` too. `day` was stopped at `547d6c3`, after 11 of its 24 epochs.
- First runs of `fast`, `hang` and `wiped` on those cores were stopped unfinished. By then the load of `fast` had not fitted its epoch.
- `day` and `siege` have no finished run here. Only the last four rows have [bug 9's fix](../bugs/bug-09-ticks-lost-beside-a-sound-path.md), which changed the rounds.

## What later fixes cost

The code before the fixes, `a70a977`, took turns with `ccd0d73b` on a quiet virtual machine of 32 AMD EPYC cores. They played `flood.toml` at a quarter of the time, with fresh seeds and no warm-up.
In a checkout of each:

    CGO_ENABLED=0 go build -o kestrel ./cmd/kestrel
    { sed -e "s/^seed = .*/seed = $RANDOM/" -e 's/3_800_000_000/950_000_000/' -e 's/for_s = 20/for_s = 5/' \
          -e '/^\[expect/,$d' scenarios/flood.toml
      printf '[chain]\nblock_time = "500ms"\ntrace_bits = 30\n'; } > quarter.toml
    taskset -c 0-23 ./kestrel drill quarter.toml --out out/quarter

Each cell is a range over three runs. Every promise held in all six, and none is left out.

| | before, `a70a977` | after, `ccd0d73b` |
|---|---|---|
| seeds | 6827, 8069, 21246 | 5152, 24343, 31615 |
| `wait_max` | 312 to 314 | 312 to 313 |
| `wait_max_s` | 156.6 to 157.6 | 156.9 to 157.2 |
| `false_timer_max` | 112 to 114 | 111 to 113 |
| `recovery_blocks` | 13 to 14 | 12 to 13 |
| `honest_cpu_s` | 87.3 to 89.8 | 84.4 to 89.5 |
| `honest_rss_mib` | 466 to 473 | 458 to 482 |
| `replica_rss_mib` | 1,114 to 1,159 | 1,120 to 1,191 |
| `save_p99_ms` | 498 to 499 | 499 to 501 |
| `block_gap_max_ms` | 1,188 to 1,258 | 1,213 to 1,476 |
| `elections` | 1 | 1 |
| CPU-seconds of the whole drill, by the machine's host | 970 to 1,049 | **1,070 to 1,141** |

**The whole drill takes about 7% more processor time**, by the medians. That counts the liars, the load and the checker too, and we have not traced it. All the other ranges meet or overlap,
though the median of the longest gap rose from 1,198 ms to 1,340. Three runs cannot show a small change, and this one drill does not meet most of the cases below.

These are the larger costs of single fixes. Each figure is from its bug's entry in the journal, and comes from a few runs, a simulation or arithmetic.

| bugs | cost |
|---|---|
| [5](../bugs/bug-05-floods-that-no-counter-showed.md) | The leader's probes take 4 Mbit/s each way. Loss for a twentieth of the time stops the game's clock. |
| [15](../bugs/bug-15-blocks-lacking-unreported.md) | A replica's start reads 78 MB for 30 days of blocks. |
| [26](../bugs/bug-26-a-false-state-without-an-alarm.md), [186](../bugs/bug-186-verdicts-died-with-a-watcher.md) | A replica holds up to 72 MiB more. A watcher writes its state in each epoch: 37 MB in 2.0 s, with every balance in use. A wiped validator or watcher spends one core, and one more state, on executing the chain again. |
| [38](../bugs/bug-38-catching-up-on-a-slow-link.md) | During a copy, each peer's log can take 256 MiB and the size of the state beyond its usual 64. |
| [43](../bugs/bug-43-copies-outlast-the-promise.md) | Quick chains state a far looser bound: 1,000 blocks, with blocks of 500 ms and 200 seats. The reference's is the same. |
| [48](../bugs/bug-48-a-pool-that-expires-at-once.md) | A scrub takes 5 s more for each GB. |
| [49](../bugs/bug-49-a-flood-and-no-badge.md), [340](../bugs/bug-340-copies-without-end.md) | A validator whose knock is lost opens up to 400 connections in 2 s. Replicas need SYN cookies. |
| [50](../bugs/bug-50-full-blocks-fill-the-disk.md) | A replica needs a disk of 7,000 GB, and not 600. |
| [58](../bugs/bug-58-a-decoy-keeps-a-provider-quoting.md) | Providers pause for about a dozen blocks at the end of a disputed game, and for longer if its validator was away. |
| [98](../bugs/bug-98-a-thin-link-was-full-before-the-gate-opened.md) | There is no tick for 6 s if a follower that was spared becomes needed. |
| [112](../bugs/bug-112-one-uplink-before-most-replicas.md) | A ledger needs two beacons, and 1 Mbit/s to each, or its operator's word that no three replicas share an uplink. |
| [127](../bugs/bug-127-twins-share-a-badge.md) | A validator's first call takes one more round trip. Under a flood the slowest took 0.57 s, against 0.32. There is room for 584 seats, and not 818. |
| [135](../bugs/bug-135-a-leader-excused-for-too-long.md), [177](../bugs/bug-177-a-block-late-after-fifteen-seconds.md) | In simulation, links that swing between 0.08 and 0.56 s cost 53 elections in 640 blocks, and not 35. With 5% of flushes at 1.9 s there were 4, and not none. |
| [154](../bugs/bug-154-a-storm-of-calls-that-fed-itself.md) | A validator whose process is starved finds a silent link later, by as long as it was starved. |
| [175](../bugs/bug-175-liars-depose-a-starved-leader.md) | A replica has eight more connections to its peers. |
| [205](../bugs/bug-205-ready-on-a-state-that-was-not-checked.md) | A watcher that was away serves only once it has executed what it missed, at 10 to 100 ms for each small epoch. |
| [215](../bugs/bug-215-a-collection-in-every-round.md) | A validator with a small heap holds up to 64 MiB more. |
| [303](../bugs/bug-303-a-kill-in-the-last-instant.md) | Each command without a reference leaves a short process behind. |
| [159](../bugs/bug-159-older-orders-in-the-same-place.md) | A payment whose order has gone is refused until its trace is deleted by hand. |
| [380](../bugs/bug-380-a-seat-that-was-heard-and-had-no-parts.md) | A follower that is behind borrows parts. While 198 liars asked it for some, each lender used a third of a core. |
| [390](../bugs/bug-390-a-lie-took-the-seat-and-the-alarm.md) | The seats' port has a new version. A validator syncs one more small file in each epoch. |
| [400](../bugs/bug-400-damage-passed-for-pruning.md) | A replica that alone kept a damaged block counts as a lost disk until an operator supplies that block or gives it up. |
| [403](../bugs/bug-403-lists-ended-at-the-shortest-floor.md) | A client that lists asks each replica for its floor every 10 s. A hung replica can add 1 s to a command. |
| [411](../bugs/bug-411-a-gate-that-needed-the-leaders-link.md) | The peers' protocol has a new version, so all five replicas are upgraded at once. |
| [426](../bugs/bug-426-rounds-shorter-than-the-round-trip.md) | A ledger on the Internet needs blocks of 2 s or more. |
| [476](../bugs/bug-476-a-peer-that-could-not-read.md) | An emptied replica waits, as a lost disk, until a peer has mended or given up a damaged block that it would keep. |
| [505](../bugs/bug-505-a-seat-refused-a-leader-in-silence.md) | The seats' port has a new version. A replica's new key takes effect once any seat has seen its certificate, so a replacement cannot be called off. |
| [380](../bugs/bug-380-a-seat-that-was-heard-and-had-no-parts.md), second fix | A seat that borrows alone from distant lenders gets 60 to 70% of its former rate. Under 198 liars a borrower takes about twice the memory. |
| [546](../bugs/bug-546-a-damaged-file-of-verdicts-stayed-so.md), [560](../bugs/bug-560-a-watcher-gave-up-while-the-keeper-was-away.md) | A watcher with a damaged file of verdicts executes the whole chain again. One that misses the replica which keeps most is ready 30 s later. |
| [555](../bugs/bug-555-advice-to-name-another-directory.md) | Directories no longer keep one user's equal payments apart. |
| [566](../bugs/bug-566-a-leader-that-could-not-read-an-inbox.md), [572](../bugs/bug-572-a-leader-that-read-an-inbox-slowly.md) | A leader that lacks a part for 16 blocks hands over. If every replica's disk refuses a part, the lead goes round until one is mended. |

## At ten times the load

This is on paper.

| ten times the | breaks at | because |
|---|---|---|
| seats | 1.2 times, on gigabit links | Seats share the downloads equally, so the worst recovery then passes the absence budget. Faster links cure that. Constants that allow more than 16,384 claims are refused. |
| accounts | 2.8 times | The guest's table holds 8,388,608. Each doubling adds a level to the state's tree, and up to 2 KiB to a witness. |
| bank run | 2.3 times while the game's lane is full, and 9 times otherwise | It is 222 requests a block, and users get 512 slots or 2,048. Requests then queue, and the highest bids go first. |
| steps | under 10 times | A rebuild takes about 27 s, and the whole absence budget is 240 s. More cores help little, since execution is sequential. |

## Missed targets for the machine

These were first missed at `f83c1b1`, and nothing since has aimed at them ([journal](../commit-speed.md)).

| | target | measured |
|---|---|---|
| committing, in `hash_ns` a step | 1.0 | 0.6 to 0.7 with AVX-512; 0.81 to **1.03** without |
| executing, in `hash_ns` a step | 0.05 | **0.056 to 0.13** |
| 8 cores against 1 | 6.5 | **4.0 to 6.1** |

## The size of the code

These are lines of Go, without tests and generated code. The product was meant to shrink, and **it grew by a tenth.**

| | `3722c91` | `503ef95` |
|---|---|---|
| all that must be trusted | 5,709 | 6,446 |
| the product, with that base | 37,017 | 40,566 |
| the lab | 16,910 | 21,221 |

Code that runs daemons for the lab has also moved there from the product, so the true growth is larger. The validator, with its machine and cache, lost about 1,400 lines. The clients, the wallet and the
example exchange gained about 1,300, the replica 1,000, and the rules, the commands, the provider and the public port 600 or 700 each. A search for dead code and twins found only 39 more lines to remove.
