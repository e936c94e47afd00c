# Getting a state back with no friends

> The replicas still keep the state. [Parts](parts.md) has the later rule for closing an epoch, and the downloader that replaced this one.

**Problem.** A validator that lost its disk asked its peers for a snapshot, and replayed from the genesis meanwhile. On
a chain of 11 short epochs it was still replaying when a `steal` claim won. It also lost with an honest peer listed: once
behind two peers that hang, and once because slow readers held all 64 of that peer's slots. One flipped bit in its
only saved state did as much as a wipe. Each time it had logged that it could rebuild in time, since its estimate counted
only the hashing. Peers cannot be mended, because the promise allows all 199 of them to be hostile.

**Choice.** The replicas are honest by assumption, so they keep the state, and the ledger does not let a game start
far from a state that they have. [The protocol](../docs/protocol.md#the-confirmed-state) has the rule.

## The rule

Epoch n + 2 does not close until a majority of the replicas has the state after epoch n, or a later one. That state is then *recorded*.

*Why n + 2, and not n + 1.* The next dispute may start in the block that confirms, so waiting for the newest state
would put an upload into every wait. With one epoch of slack the upload has a whole window, and a wiped validator
executes one epoch more at worst. That needs no hashing, so at 4 to 7 ns a step it takes 17 to 30 s at full size.

*The bound is for games.* With no game running, the last confirmed epoch can be two ahead of the record. A
validator then replays two, but no clock is running, and none starts until it has uploaded the first.

*The record is in the header,* beside the time, as the leader's word. A move would have needed a sender, and a rule to
refuse it from everyone else on both ports. The checker can hold the record to the rule, but cannot see the disks. A test on
five real replicas does that, with the writes of three held back.

*A false claim can stop the chain,* if its end is the root of no state: that can never be recorded. The budgets have been broken by then.

*Unpaid pages.* We thought of keeping every state that has pages unpaid. Within the budgets they are paid two windows
before their state is dropped. Outside them the genesis still serves, so the store stays bounded at four states.

## Parts

A part is 128 KiB, named by its hash. At 64 KiB the index would be larger than a part, and each part costs two syncs. At
256 KiB every stalled reader would hold twice the memory. Little is saved between busy epochs at any size, since the calls scatter
their stores over the whole table. What stays the same is the code, and the balances of a quiet chain.

**A trap.** The trees have no prefixes, so the second half of any part of memory can be read as a list of 2,048 hashes, and
its first half folded into registers. That makes an index with the part's own hash. Had parts been named by hash alone, one
such upload would have made a state look whole and be useless. So a name also says which kind it is.

**Deleting waits for a barrier.** A replica's archive is synced up to a second late. After a power cut its ledger may not
know of a state that it has already told the leader that it holds, and it would delete that as a stranger's.

**The gate waits for the states.** We first meant to fetch them when a wiped replica copies the ledger's snapshot. But on a
young chain it catches up from the log, and copies none. So at every boot it asks a majority of its peers which
states are recorded, and the gate opens only when it holds those, or the peers lack them too.

## Sharing the downloads

Any seat can act exactly as a wiped validator does, so no rule can promise the honest one more than a 200th. The time is
then 200 x the bytes / the replicas' rate, and the rest of the design is about reaching that, and doing better when it can.

| option | why not, or why |
|---|---|
| slots for transfers | A slow reader keeps its slot, which is how the peers had failed. |
| the seat that has had least goes first | A new key costs two cents and has had nothing, so fresh keys starve a validator that was wiped twice. Dropped on paper. |
| turns, and a hard allowance for each seat | Built first. A validator that was wiped a few times in a row would wait for its own refill on an idle replica. |
| turns by bytes; beyond one state, slower turns | Built next (`543b638` takes it out). Under our flood the state came in 0.8 s, against 4.0 s without, in one run each. |
| **no limit of its own** | The seats' port already shares its link and its core equally, and a turn there is over before the socket is written. |

We kept the last option, although it is the slower. The allowance does not improve the worst case, since a flood can fill the same link with inboxes and
graphs, and it was a second set of queues to get right.

**A wrong guess: that a state is 24 MB,** the size of the balances. The calls touch every part of a 32 MiB table, so after one
epoch it is 57 MB, and even a chain of 300,000 accounts has 268 parts. The validator's new estimate showed it, by warning
in a small drill. Most of those bytes are zeros, so replicas now store and send parts compressed. After 16 epochs of `alone.toml`, `gzip -1` left a third of them.
A read then checks the file's digest, and the tree is hashed on arrival, by the scrubber and by whoever downloads it.
Uploads are not compressed, so that nobody can choose the size of a stored part.

The downloader asks every replica for different parts, and when none is left unasked, asks for the same ones twice. So it has no
timeout to tune for a replica that hangs. It starts a replay only when a majority says that it lacks the state.

## The state is not the only download

**A theft, under the first real flood.** The wiped validator fetched its state in a second or two, but first it needs the game's
graph, which at its share of the link took 2.7 s. The client's probe waited behind those bytes on the same connection. After 0.4 s
it called the replica silent, and started the graph again at the next one, for 21 s, until a lie had won in a shrunken
drill. The first run of `alone.toml` was lost with the same 21 s gap. At full size a large graph would never have arrived. Now
bytes that arrive count as a sign of life. Wide splits came at the same time, so it is a test in `client`, and not the drill below, that shows this alone.

**Inboxes can be larger than the state:** 88 MB for the longest. They came from one replica, and now come from all.

**The estimate** of its own recovery, which a validator makes when it starts, is the worse of two moments to lose the disk. Just after a confirmation it takes the state, two inboxes,
a replay and a history. Later it takes the state, the graph, one inbox and a history. With everything at its largest, three
replicas and 199 seats downloading, that is about 31 + 2 x 47 s of downloads, and 43 s twice on a core that takes 5 ns for
the timed step: 211 s of the 240. At 7 ns it is over the budget, and the validator says so. That is arithmetic, and we have not run it.
[A later attack](stealing-disks.md#the-fixes) showed that this sum was too low, and the second inbox now comes during the replay.

## Measured

One run each of `kestrel drill scenarios/alone.toml --out out`, on one 8-core machine that also ran the flood. The
defence was turned off by giving `newFetcher` no replicas.

| | `replayed_epochs` | the two recoveries | best lie, of 300 ticks |
|---|---|---|---|
| as built | 1 | 10.5 s and 7.8 s, of which the state took 0.9 s and 1.4 s | 132 |
| with the defence off | 30 | 55.7 s, and no second | 300: a false claim was confirmed |
| before the probe was mended, and before wide splits | 1 | 6.9 s and 31.7 s | 300: the theft was paid |

The flood gives half of the seats to `downloads`, so the honest share was about a hundredth. The validator's estimate for
this chain is above its absence budget of 23 s, and it warns: it allows for a state that does not compress, and a game of 3,200 claims.

One run of `kestrel drill scenarios/wiped.toml --out out`, at full size on an 8-core machine, passed. Its build is from before
the changes in [stealing-disks](stealing-disks.md). The validator came back from an empty disk in the third epoch, with 2,222 moves due.

| `replayed_epochs` | `recovery_blocks` | `false_timer_max` | `wait_max` | `honest_moves` | `honest_rss_mib` | `replica_rss_mib` | `block_gap_max_ms` |
|---|---|---|---|---|---|---|---|
| 0 | 11 (21.7 s) | 112 | 314 | 9,537 | 964 | 1,477 | 2,864 |
