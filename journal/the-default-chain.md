# The default chain

A new chain has edition 5: its seats vote, and its guest is the kernel. This entry has what was played before that became the default, what the switch broke, and what became of raw guests and of old scenario files.

## The problem

On `fb3032d8`, one seat that stayed connected and did not sign made every withdrawal take 663 s, for ever. [Votes](votes.md) mend that, and [the kernel](kernel.md) mends a guest that is trusted with the whole escrow.
But both were off unless a founder asked, and no drill had played votes at full size. Most tests did not run on the default either: every test of the commands founded an hourly chain of edition 0.

## Two scenarios, of which neither counts alone

A rule that ignored slow seats would pass any test of speed. So `broken-seats` has a counterweight, `outvote`, and that has a control, which must fail.

| scenario | ticks that the honest seat lost | its fewest tokens, of 270 | outcome |
|---|---|---|---|
| `outvote` | 209, of budgets of 210 | 91 | 199 seats voted for a theft, and it failed. The longest wait was 541 blocks. |
| `outvote-control` | 304 | 0 | The theft was settled 300 ticks after its epoch's close, with no claim, and the checker said so. |

Each ran once, with 3 million accounts and the built-in guest, on three cores that they shared, and before a seat that gave no vote through a dispute was emptied.

`broken-seats` ran once with the kernel, on three cores that compilers and other drills also used, and **missed two of its seven limits.** [The results](../docs/results.md#the-default-chain) have its figures.
The broken seats cost one window, and the honest seat never lost a token. But seats that were 10 s slow held each epoch for 7 blocks, where 6 were expected, and at 1,000 a second the p99 was 10.8 s.
Other programs had kept the leader from a core for 164 s. So those parts were played again on eight quiet cores, and met the same limits:

    preset = "continuous"
    seed = 65
    accounts = 100_000
    seats = [{count=184}, {count=5,does="late",lag_s=10,at_s=20,for_s=50}, {count=5,leave_s=90}, {count=5,join_s=95}]
    fault = [{at_s=145,who="leader",action="kill",for_s=10}]
    load = {zipf=1.1, phase=[{for_s=110,per_s=12,steps_per_s=1_100_000}, {for_s=50,per_s=1000}, {for_s=10,per_s=12}]}
    expect.wait = [{from_s=20,until_s=82,max_s=26.5}, {from_s=86,until_s=138,p99_s=4.5}, {from_s=138,max_s=12.5}]

That run had no seat that was broken for good, and blaming the cores for both misses was a wrong guess. The seventh block is [bug 3340](bugs/bug-3340-wrong-ends-refill-a-bucket.md), a fault in the rules. For the peak, the lack of cores remains the likely cause.

| other scenario on the default chain | outcome |
|---|---|
| `ambush-small`, `amend`, `applications`, `demo-continuous`, `smoke-continuous`, `outvote-small` | Each passed by ticks. The first four needed a longer window. |
| `bisection-continuous` | Every promise held, but the wipe came with 2 moves due, and its first floor asked for 16. On a continuous chain that trigger fires only once the dispute has passed its peak. That was [a fault of the drill](#a-second-reading). |
| `ports-continuous` | It passed on eight quiet cores. On three that four drills shared, a third of the blocks were ticks, and it missed the deadline in seconds. So only the long check plays it. |
| `stuffing-continuous` | Every promise held against 3,184 lies, and no lie gained a tick. It missed its limit on the time to be saved. |
| `crash-continuous` | The validator was killed with 500 lies under way, and had refuted all of them 9 s after its restart. The run was stopped before the window ended. |
| `flood-continuous` | Not played. |

### What the drills lacked

- **A censor let votes through.** It replaced answers with passes, and a vote is no answer: it comes with a backing. So `votes-small` had censored only the honest seat's claims. The tap now sends each backing with the last vote that passed.
- **Every theft had a claim,** and a dispute spares the honest seat's bucket. The strongest attack on a bucket claims nothing, so there is a new tactic, `vote_only`.
- **Limits covered the whole run,** and "one window once, and then fast" is about its parts. `[[expect.wait]]` limits the requests of one part.
- **A stand-in never voted on a confirmed epoch,** so an empty bucket could not have refilled as a validator's does. A slow stand-in would have cost users less than a real one.
- **A stand-in passed every page.** The leader then asked three seats for an epoch's pages ahead of its settlement, and with 199 stand-ins it nearly never asked the one real validator. Every epoch was paid a block late.
  Stand-ins now prove those pages, as a healthy seat does. Liars can pass them for free, so the leader also asks first the seats that last gave one.

**A wrong guess.** The first limit for a slow seat was twice its lag and the usual wait. The small scenario missed that, with 7.0 s against 6.2. A request can wait for two epochs, each is settled a block after its last vote, and a seat that skips
an epoch lags by its short grace as well as by what its bucket has regained. The limits were raised by those rules before the full scenario had reached that part, and [one was later put back](#a-second-reading).

## Old scenario files

A file of `fb3032d8` must load and mean the same. Ten of its continuous files have a window that barely outlasts their budgets, which leaves no room for a bucket.

| option | result |
|---|---|
| Play every old file on edition 4 | Nothing breaks, but `holdout` and `weekday` would never show what a new chain does. |
| Lengthen the window, or shrink stated budgets | It changes what the file says, and its faults and limits were sized by that. |
| **Try edition 5 with the kernel, then with the built-in guest, then edition 4** | Chosen. Whatever is stated holds, and the report says why a choice was passed over. |

Under the kernel, `steps_per_s` calls an application that loops. It keeps its meaning: `outvote-small` executed 186,256 steps, and 155,168 under the built-in guest, where its calls ask for 140,000.
A trial's `init` and `devnet` fall back in the same order, and say so. A chain for real money falls back only to the built-in guest, which an amendment can replace.

## Raw guests

`--timed-guest` was a promise that let a lie win if it was wrong. Without it a raw guest got 2.1 calls a second, and waits of 12 to 50 minutes. The kernel beats both, so a new chain for real money takes neither.

| option for a stored chain's next version | result |
|---|---|
| Keep the flag in `amend` | It is the same promise. And it let a bounded chain, or one with the built-in guest, become unbounded. |
| Refuse every raw guest | A chain could not repair the guest that holds its users' money. |
| **Go by the terms in force** | Chosen. A raw guest that is unbounded already may be followed by another, after a trial of its stores, and the council is warned. No other chain can lose its bound. |

## What the switch showed

- **The advised disk was too small.** With votes a replica needs 4,453 GB that its archive can use. The runbook's 4500 fired `DiskTooSmall` on a disk with ext4's defaults, so it now says 5000.
- **The tests of the commands had never met a continuous chain.** Of about 340, 285 passed on the default chain as they were. Most others wait for an epoch to be recorded at once, or to stay open, and now name the hourly preset.
- **A test of the ledger never ended.** It raised a constant until the constants were valid, which on edition 5 they never became.
- **A longer window needed three more flags.** A stored chain may need one before it can vote. `amend propose` now raises the constants that must grow with it.

## A second reading

Each test that had failed on edition 5, and each limit that had been loosened, was traced.

| what had failed | cause | now |
|---|---|---|
| Three tests of the wallet page, on any edition | [Bug 3500](bugs/bug-3500-a-failing-move-ended-every-read.md), which needs slow answers | Mended. The page's tests of hourly chains run on edition 5. |
| The page paid $0.01 where it had shown $0.07 | That is the rule: a new order pays the old fee if it expires within a lifetime of the rise. The first order was refused, as it must be. | The test has both editions, each with its exact balance. |
| A validator that downloads through a record | The test's user signs every move with one expiry, block 170. Three records take longer under votes, so no more epochs closed. | It has both editions. A vote with no inputs no longer counts as a signature, since a seat needs no state for one. |
| A forced deposit that covers a shortfall | That is rule 3 of [debts](../docs/debts.md#the-rules). A top-up takes its place, under any guest. | A test of each. |
| A raw guest after the kernel | It is rightly refused, but the reason named `block_fuel`, which nobody had typed (bug 3501). | It says that only a kernel can follow. The test of scratch runs on hourly chains of editions 0 and 5. |
| `broken-seats-small`, with 7.0 s against 6.2 | Bug 3340 beside slow seats. Beside a seat that skips, the first limit was wrong. | For slow seats it is 6.2 s again, and 24.5 in the full scenario. For those that skip it stays 8.7 and 34.5. |
| `bisection-continuous`, with 2 moves due against 16 | On a continuous chain `games_500` did not count the attack's paths, and so waited for the first proofs (bug 3502). | The floor is 16 again. Two runs before the mend had 1 and 6 moves due. |

The first limit for slow seats follows from the rules. A seat that is five blocks slow has its vote in the sixth, which settles the epoch. A request waits for two epochs at most, which is 12 blocks.
Four simulated runs of the small scenario gave 5.91 to 6.02 s beside slow seats. The full scenario was not played again.

Two of them gave 3.87 s beside the seat that skips, so its limit was put back too. That was a wrong guess: three runs of a later build gave 8.0 s, which is two epochs of 8 blocks.
The rules allow that: a skipped epoch waits for the short grace of 4 ticks, for the 3 tokens or so that the seat has regained, and for a block. Whether two in a row are skipped depends on when they close.

## Rehearsing with beacons

A beacon that echoes within 2 ms may share the uplink, so it did not count. On one machine every replica therefore said that no block could be a tick.

| option | result |
|---|---|
| Count any beacon on loopback | A proxy can bring seats to a port on loopback from anywhere, which was [bug 746](bugs/bug-746-loopback-waived-the-beacon.md). |
| Add a flag for rehearsals | One more way to say what `without = ["uplink"]` says. |
| **Count it only under that exception** | Chosen. The beacon must still echo, so this is stricter than the exception alone. `init` writes it when the beacons too are on loopback, and says so. |

## A race in the drill `amend`

On crowded cores `amend` twice burnt 6 bonds, where it expects 8: its liars were too late for the first epoch of the new guest. Their lie in the epoch before had emptied their buckets, so the honest seat alone settled the next, one block after its close.
In two runs that passed, their claim came in the same block as the true one. The product was right, and the drill's attack had not happened.
The scenario now has a seat that votes 1.5 s late from then on, which gives the liars seven more blocks. Its limits are unchanged.

## The two whole runs of `broken-seats`

The second was of `3aa9c456`, after bug 3340 was mended, on eight cores of its own. It kept every limit, and [the results](../docs/results.md#the-default-chain) have its waits.
The first was on three crowded cores, before that fix. It missed its limits for slow seats and for the peak. The rows marked * are from a run of only those parts, with 100,000 accounts, on eight quiet cores.

| while | median, s | p99, s | longest, s |
|---|---|---|---|
| every seat votes | 3.0 | 4.0 | 4.0 |
| 70 seats break together | 295.9 | 598.8 | 602.0 |
| five skip an epoch every 10 s | 7.2 | 15.9 | 16.3 |
| five are 10 s slow, and then five crash in a loop | 17.9 | 27.8 | 28.0 |
| five are 10 s slow * | 16.0 | 23.8 | 24.0 |
| seats leave and join, and users ask for 1,000 a second | 7.2 | 10.8 | 11.4 |
| the same * | 3.1 | 4.0 | 4.1 |
| the leader is killed at that peak | 4.8 | 7.8 | 10.3 |
| the same * | 3.1 | 4.1 | 4.2 |
| 65 seats are still broken | 3.1 | 4.1 | 4.2 |

## Why `init` can still found an older edition

The plan was that `init` founds only the newest edition. It does so under either preset, unless the chain is a trial or comes from `--scenario`, whose keys anyone can work out. We looked at taking the rest out, and left it.

| way to an older edition | who needs it |
|---|---|
| A trial with `--set rules=N` | The outside check, for its chains of editions 0 and 4, two tests of amendments, and by way of `devnet` those of the TypeScript client. An operator whose stored chain is older has no other way to rehearse [its move](../docs/runbook/edition-5.md) with today's program. |
| A trial whose constants leave no room for votes | Any script that was written for `fb3032d8` with a short window, or with over 400 seats. We tried the four sets of continuous constants in `tools/repro`, and three get edition 4 this way. |
| `--scenario` | Whoever plays an old scenario file on machines of their own. A drill lays out its chain without `init`. |

| option | verdict |
|---|---|
| Refuse the first two | No. Those scripts would stop. No rule could be deleted, since stored chains replay by them, so it would save about a dozen lines. |
| Send them all through `--scenario` | No. That is the same choice under a longer name, and a scenario derives its constants otherwise, so the outside check would play other chains. |
| Lengthen the window until votes fit | No. It changes what was typed, and cannot help a chain with over 400 seats. |
| **Keep them for play money** | Chosen. A trial that falls back says so, and why. |

No test held the fall-back. `TestInitFoundsAnOlderEditionOnlyForATrialThatNeedsOne` now does, and also holds that a chain for real money is refused in both cases.
