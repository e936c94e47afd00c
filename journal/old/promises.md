# The outside check of the design before rounds

This is the record of an earlier check. [The current one](../../docs/promises.md) replaces it.

Someone who had written none of the bridge made this list from the requirements, the README, SECURITY.md and the other documents.
**The commit checked is `764ad2e`. Through 395 faults, no run broke a promise.** But a separate attack on that same commit
[stopped the blocks](#what-failed-on-the-way), which these runs did not find. That is mended in `b2c913b`, and
[one shorter run](#the-repeat-after-the-last-fix) of that commit broke no promise through 117 faults.
[Some things](#what-was-not-checked) were not checked at all.

Promises 1 and 2 assume one honest validator within its budgets. Each run had exactly one.

## The runs

Four chains ran side by side, once each. Every replica, validator and provider had a virtual machine of its own, and was started by its ordinary
command. Two witnesses judged each run: `kestrel check`, and [`tools/probe`](../../tools/probe/main.go), which shares no code with the bridge, signs its
own moves, and keeps its own record.

| | reference | whole epoch | shrunken | old chain |
|---|---|---|---|---|
| block time; blocks in an epoch | 2 s; 130 | 400 ms; 1,800 | 250 ms; 200 | 20 ms; 100 |
| other constants | the reference | the reference | 2^26 leaves, a lane of 96, blocks of 512 | 2^22 leaves, budgets of 10 and 250 |
| accounts; steps an epoch | 3,000,000; 3.8 x 10^9 | 3,000,000; 3.8 x 10^9 | 20,000; 4 x 10^7 | 2,000; 10^6 |
| cores of a replica; of the validator | 2; 8 | 1; 8 | 2; 2 | 1; 2 |
| epochs paid | 1 | 1 | 9 | 122 |
| lies | 2,400, each played to its proof | 200, likewise | 501, with another tactic in each epoch | 80, in 8 epochs |
| faults | 60, and 3 floods | 43 | 249, and 10 floods | 43 |
| withdrawals paid; rejected | 35,998; 2,077 | 45,263; 3,037 | 43,468; 3,139 | 52,329; 17,552 |
| bought by the provider; overdrafts among them | 12,655; 0 | | 23,555; 0 | |
| longest wait, in blocks; the promise | 310; 590 | 302; 620 | 407; 850 | 338; 630 |
| highest total of a lie, of the 300 it needs | 104 | 54 | 116 | 35 |
| `kestrel check` | no violation in 440 blocks | none in 2,104 | none in 3,140 | none in 37,639 |
| the probe | 875 withdrawals, no rule broken | 11,100, none | 13,127, none | 35,843, none |

| the 395 faults | |
|---|---|
| power loss, which drops unsynced writes | 67: one replica 23, all five at once 25, the validator 4, the provider 15 |
| killed; paused | 40; 37 |
| partitions | 30: two-way 15, one of which stalled the ledger for 80 s, or more than a window; one-way 15 |
| a lossy link; a slow disk | 1; 2 |
| empty disk; old disk, copied from the running node | 41; 25 |
| files changed, cut short or deleted | 93: while the node was stopped 70, while a replica ran 23 |
| full disk, for 4 s | 28 |
| a clock moved by 40 s, an hour or a day | 21 |
| a censor | 10 |

A fault on two replicas at once counts twice. The leader took 101 of the faults that its own machine caused. A replica's disk was
emptied, rolled back or damaged only while three others said that they were serving and whole.

**The censor** was a proxy in front of the validator's connections to the seats' ports. From just after each close it held back all that the validator sent,
for 88 blocks in the reference run and 84 in the shrunken one. Then the validator was killed, usually with its disk emptied, rolled back or damaged.
In the reference run it came back on an empty disk, under a flood, and was ready 14 blocks after its start. Later in that dispute it lost power together with all five replicas.

**The floods** came from 12 machines, for 40 to 150 s at a time. Each ran one kind of `kestrel flood` at the public and seats' ports, with its share of the dishonest seats. It also ran
[`tools/flood`](../../tools/flood/main.go) at the public ports of the replicas, the validator and the provider, and sent noise and unfinished handshakes to the peers'
port, on 1.8 million connections in all. Three times, each replica of the shrunken chain was also flooded from 400 addresses on its own machine. No node ran out of memory.
A quiet user at another host asked for the head once a second. During the reference run's floods, with its other faults going on, half of those answers came within 83 ms, and the slowest took 13.5 s.

### The repeat after the last fix

The shrunken run was played once more, at `b2c913b`, for 13 minutes, with a fresh seed and four flooding machines in place of twelve. Neither witness found a violation.

It had 117 faults: 8 power losses, 6 partitions, 17 kills, 22 pauses, 7 moved clocks, 16 full disks, 10 empty disks, 12 old disks and 19 damaged files. It also had 6 censors and 4 floods.
Seven epochs were confirmed, and 34,860 withdrawals were paid. The longest wait was 408 blocks. Of 265 false claims, the best reached 103 of 300 ticks.

## What failed on the way

Neither these runs nor two short rehearsals found a broken promise. Reading the code and attacking it did. Each of these is fixed and kept as a test.

- **[The seats' port](stealing-door.md).** 2,200 hosts kept the validator from connecting, and a lie was confirmed. Seats stopped the blocks in two ways. Copies of a large block
  made ticks without the honest move, and a repeated knock kept a seat out.
- **[Disks](../stealing-disks.md).** One bad bit in the validator's genesis made it exit, and a theft was paid. A file in another's place stopped a replica for good, or hid a saved withdrawal.
- **[Wide splits](../stealing-splits.md).** With a lane larger than a validator may offer, a lie won. Such constants are now refused.
- **[Money](../stealing-money.md).** A forged `expired` made one command pay 21 times, and a forged rate drained a provider.
- **[The fixes themselves](stealing-again.md).** At `764ad2e` a seat could stop the blocks in a third way, by asking for new TLS keys. `b2c913b` mends it.

The runs showed four smaller things:

- A client that shares its host with a flooder can get no answer at all. In a rehearsal that lasted for 33 s, while 400 other addresses flooded each replica.
- A replica that starts on a full disk names the cause, but then advises naming an empty directory. Make room instead.
- A leader whose clock is wrong writes that time in its blocks, so `block_gap_max_ms` came to a day. No promise is counted in that time.
- `kestrel flood --for` overran, or never ended, when it ran on a machine of its own. We did not find out why; the command above uses `timeout`.

[The round before](outside.md) found five faults in the public port and its limits, which have since been rebuilt.

## What was not checked

- **The fix in `b2c913b`,** by a fresh attack, or by the three other runs.
- **An hour by the clock.** The whole epoch had blocks five times as quick as the reference's, and the old chain's 37,639 blocks are 21 hours of those.
- **The budgets and the dispute bound, closely.** The censor spent nearly all of its budget, but no validator was away for more than about half of its own. See `worst.toml` in [results.md](../../docs/results.md).
- **Bids under pressure.** The load did not tip, and there were no sybils, and never two providers. `sybils.toml` and `market.toml` cover those on one machine.
- **Thousands of separate hosts,** a flood that fills a link, and slow or distant links. The machines were close together, and their public ports had no TLS.
- **The TypeScript client and the pages, under faults.**
- **Torn writes,** since the power losses dropped whole unsynced blocks, and damage to a genesis, a key or settings.
- **A machine replaced by another,** an upgrade between releases, and 200 running validators.
- **A replica that lies,** and the loss of three disks, which are outside the promises.
- **The systemd units, and the alerts under a real Prometheus.**
