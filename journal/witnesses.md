# Witnesses, to end the wait after a power cut

**Witnesses are built, on edition 5.** [docs/witnesses.md](../docs/witnesses.md) has the rules as they stand. This entry has the options, the rules as they were first modelled, [what changed as they were built](#what-changed-as-it-was-built), and [the measurements](#measurements).
They mend bugs 2560, 2204 and 3003. Editions 0 to 4 are frozen, and keep all three.

**The problem.** After an outage of a majority, the replicas cannot tell their own disks from old images of them. Old images may lack a rekey, and so give a seat back to a thief.
The ledger therefore confirmed nothing early for a window. On `fb3032d8` a drill with a power cut had a p99 of 633 s, though every seat signed. The target is 20 s, with no operator.
Amendments made the opposite guess: an outage restarted no notice, so a cancellation that old images lacked was simply gone (bug 3003).
[Bug 2560's entry](bugs/bug-2560-a-power-cut-delays-payouts.md) shows that only something outside the images can tell the two cases apart.

## The options

| option | numbers | verdict |
|---|---|---|
| Always wait, as today | 633 s, measured | It is safe, and stays as the fallback. |
| Validators or strangers show signed heads | It fails in `outage.pml`. | A head can prove a disk old, but silence proves nothing, and the old disk decides who is asked. |
| Skip the wait after a short outage | argued | One lost block can hold the new key. |
| A flag in a script | argued | It stays in the unit, and is then there on the day when it is false. |
| The authority signs after each outage | It holds in `outage.pml`. | It needs the offline key. It stays as a second way out. |
| Witness only the changes of seats | argued | It must also catch a dormant seat's waking. With votes any tick may refill a bucket, so nearly any block may matter. |
| Keep an outside record of which replicas are out | argued | It fails when five lose power and four return. |
| Five witnesses of every commit and election | A Promela prototype held in 8.8 million states (3 replicas, 3 witnesses, 2 faults), 2.0 million (all disks old) and 13.3 million (5 replicas), under hash compaction. It caught 5 planted errors. | It would delete the wait and `--restored`, and let three replicas resume alone. But each commit takes another round trip and flush, and the ledger halts without three witnesses. **Refused:** any three replicas must make blocks. |
| The same, but all five replicas together may do without them | Its two prototypes held after four counterexamples. | It adds two kinds of term and two kinds of wait, and deletes nothing. |
| **Witnesses off the commit's path** | [The searches](#what-was-searched) and [the times](#measurements) are below. | **Chosen.** Raft and the boot gate stay as they are. Witnesses that are down cost only today's wait. |

The chosen design promises less than witnesses of every commit. A block is safe against old images only from the moment that it is witnessed, and the gate still needs all five replicas after a total outage.

## The rules as first modelled

The planted errors of the model go by these numbers. A generation is now called an incarnation, since replicas' keys have generations.

A **witness** is a process with a key and one small file, which is never imaged or restored. The file has a head, which is a block's height and hash, and the stage of rule 12. A list names N witnesses, and R + W > N.
A new key starts with the genesis as its head. A witness that has its key and no file is **empty**.

1. **The leader sends each committed head** to every witness. No commit waits for that, and no uncommitted block is sent.
2. **A witness takes a head that extends its own, by hash.** It flushes that, and only then answers that it has it. Otherwise it keeps the head as evidence, and answers with its own. An empty one takes nothing but a refill.
3. **Answers are added up only within one generation.** A generation of a history begins with each block that tells of an outage, makes the wait firm, or changes the stage. Such a block must differ from every block before, so the roll of an outage names the boots' nonces.
4. **A block is witnessed** once W witnesses have taken it or later blocks, all of one generation. Only then do `bond`, `playing-key` and a cancellation say that they are safe.
5. **Every outage of a majority begins a whole wait,** of a window of ticks, even if one was running. Nothing is confirmed early in it, and an amendment's notice stands still.
6. **A wait that is not firm ends early** once R witnesses have taken a block of this generation. The authority's signature for these boots ends it too.
7. **Any conflict makes the wait firm,** and begins it again if it was not. A conflict is a witness's head that is not in the log. It counts even after the wait has ended. Nothing ends a firm wait early, and it stays firm through an outage.
8. **A wait that runs out counts as a restore,** firm or not. At its end all buckets are filled, and a pending notice begins again. A wait that ends early does neither.
9. **During a firm wait, the leader may replace a witness's head.** The order names the head that is to go, and the witness obeys only while it has just that one.
10. **An empty witness is refilled** with the leader's head, once R witnesses have taken a block of this generation. The order names a nonce that the witness drew when it found itself empty.
11. **If too few are left for that, the authority reseeds the empty ones.** It gives each the first stage of the newest change that it has signed, and a head that no history holds. That is a conflict, so it costs one wait.
12. **A change of the witnesses has two stages,** each of which is a block. In the first, each W and each R is needed of both lists. In the second only the new list counts. It may begin once the larger of W and R, of both lists, have taken a block of the present generation of the first.
13. **A witness never goes back to an earlier stage,** even under rule 9. It answers with its own stage and that stage's lists, and the leader enters that stage.

**Why it is safe.** Take a witnessed block and a history that lacks it. One witness is among both the block's W and the history's R, and it cannot take both by extension.
So either that wait does not end early, or the witness's head was replaced. The head that replaced it has a firm wait behind it, which no image can shorten, since each outage begins it again. A refill passes on only what a quorum has vouched for.

**Why a power cut costs no wait.** If nothing was lost, every witness's head is in the log. So each takes the first block after the boot, and the next block can end the wait. That needs no tick.

## How the model broke the first design

The starting point had witnesses that only ever extend their heads. After an outage, R of them were to answer, for these boots, that their heads were ancestors of the log as it was at the boot. The examples have three witnesses, A, B and C, and W = R = 2.
Each is now a planted error, which `go run ./proofs/witnesses -only TEXT` plays step by step.

**Seen while writing the model, and then confirmed by it:**

| the first design | what happens | rule |
|---|---|---|
| An answer only reads. | A has a rekey, and the head for C is on its way. Old images come back. B and C vouch for them, and the wait ends. The late head then reaches C, so the rekey is witnessed and lost. Nonces in the answers do not help. | 2, 6: the answer is a write, which shuts out the lost history. |
| The head must be in the log as it was at the boot. | A witness takes a block from after the boot, and its answer is lost. When it is asked again it seems to conflict, and a plain power cut costs a window. | 2: by hash, such a block proves as much. |
| A witness only ever extends its head. | After one real restore, no block is ever witnessed again, and each power cut costs a window. | 9 |
| Nothing was said of notices. | An image in which the notice has nearly run out enacts the amendment before any witness has answered. If none answers at all, the cancellation is lost as it is today. | 5, 8 |
| The new list counts from the block that names it. | D replaces A on the list, and B and D take a rekey. Images from before the change ask A and C, who have seen neither. | 12 |
| A change is safe once it is witnessed. | It is witnessed and finished. Images from before it come back, serve their wait, and replace the old list's heads. A rekey is witnessed by that list. Then the *newer* images come back, and the new list vouches for them. | 13 |

The obvious ways to add rule 9 fail too. If a head may be replaced in any wait, or if answers may end a firm one, the replaced heads vouch for the images. If the order does not name the head that is to go, a late copy of it overwrites a witness that has since vouched for other images.
And a firm wait cannot stand in for a refill's quorum, since the emptied witness may have been the only one within reach that knew of a change.

**Found by the search, in rules that we thought were right.** All three were thefts, and they had one cause: answers were added up across a block that changes what an answer means. Rule 3 removes that cause.

| steps | what happened |
|---|---|
| 15 | A takes a rekey, and is emptied. Other images come back, and B and C refill A from those. The first images return, serve a wait, and B takes the rekey. Two have now flushed it, so it is called safe. The other images return, and A and C vouch for them. |
| 14 | A rekey is made under the old list, and then the history enters a change. The answers for its later blocks are counted by the old list alone. Images of another history, which had finished that change, ask only the new list. |
| 16 | In a change, C takes a block, and an image is taken. Then a conflict makes the wait firm, and B's head is replaced. Together they finish the change. The image comes back, learns the new stage, and C and the new witness vouch for it, since C never saw the firm wait. |

**A wrong guess.** We first let a head be replaced only after the wait had been served, and kept a bit for that in the ledger. The planted error that replaced it sooner was not caught, since it was no error: each outage begins a firm wait again.
So the bit is gone. An owner's repeated rekey is now witnessed at once, and not a window later.

**The model's size.** It stores no blocks, but only which witnesses' heads each history holds. So blocks, outages and restores have no bound. Its first version had reached 5.6 million states in 26 s when it met the first theft.
With late heads it now holds in 160,000. That came from five changes, which were not measured apart: treating witnesses as alike, a window of one tick, leaving the authority to another search, forgetting a block that can no longer be witnessed, and dropping the bit.

## What changed as it was built

Each change went into the model first. The first two close holes that the model had left out.

| what | why | in the model |
|---|---|---|
| **A leader replaces or refills a head only on an answer that came before its last block was built.** | The model had one leader. A deposed one, paused in a firm wait, would take its successor's newer head for a conflict, and put an old head in its place. A rekey would then be witnessed and lost. The commit shows that it still led, and costs no message. | It is a new planted error under rule 9, and a theft. |
| **Every witness begins empty (rule 14).** With no list, the leader fills the first list once all of it has answered. The list enters only if no wait is running, or a firm one. | A directory with the genesis as its head is an image of a witness. Copying it to a rebuilt machine, as any deployment tool would, makes a witness that vouches for everything. A stored chain also begins with no list. | Two new planted errors. |
| **A witness is a register with compare-and-swap.** It has one random token, which changes at each start and write. | Extending, replacing and refilling each named something else: a hash, the head that was to go, a nonce. One token does all three, and only the leader can tell ancestry anyway. | It allows less than the model does. |
| **An outage restarts the notice at once, and the early end takes that back.** | A notice that stood still during the wait would stand for ever on an idle chain, where no tick counts. | Rules 5 and 8, with two planted errors. |
| **A firm wait fills the buckets as it begins,** and again at each outage. | It is then just the roll that says "restored", which `proofs/votes` already had, and a dead seat drains during the wait. | One new planted error. |
| **A head that cannot be looked up is treated as an empty witness.** | A leader that has just come from a snapshot lacks recent blocks too. Calling that a conflict would cost a window after an ordinary failover. | A new step, and a planted error. |
| **A stage that is learnt from a witness begins a firm wait.** | That witness's head cannot be in the log. | It made "answers from before a conflict end a change" harmless by itself. That error now takes out both rules. |
| **Both stages of a change need a majority of both lists.** | New witnesses are filled before they count, so a change that names dead hosts never begins. | It allows less than the model does. |
| **The ledger checks the vouchers.** Each signs the incarnation, which is the hash of a block with a random nonce. | One statement serves witnesses and the authority, and names "these boots" without listing them. | |
| **A block that is over 10 s late is an outage,** once there is a list. | Images with memory pass no gate. With witnesses the doubt costs one block. | An outage may come at any time. |
| **A witness's key follows from the authority's.** | A lost machine needs no change of the list, and the authority can reseed a witness by writing its directory. The authority could end any wait already. | |
| **The witnessed height is not in the ledger.** Followers copy it from the leader. | Otherwise every block would carry an entry. | |
| **A witness is a daemon of its own,** and not part of the beacon. Addresses are in a file, and not in the ledger. | A beacon's unit has no disk, and goes on working as it is. The ledger is public, and would have told a flooder where the beacons are. | |

**The search broke rule 14 twice.** After a change, an image from before any list can found the first list again, if every witness of it has forgotten the change. Two histories then each have a quorum.
We first assumed only that some witness of the first list knows of the change at each moment. That failed in 28 steps, since the leader's answers are from different moments. It holds if one of them never loses its file.
Closing that would take the authority's consent to each first list, bound to the witnesses' tokens, and so one more step at every founding. It needs a whole list's disks lost and two restores of different histories, so it stays a stated condition.

**A conflict counts once.** While writing the leader we saw that a witness which showed a conflict and then died would begin a new wait at the end of each. So would one with a full disk, which now answers nobody.

**A wrong guess.** We first had a firm wait forget each seat's absence, and froze lapsing during a wait. A test of votes showed that a dead seat is meant to lapse though the ledger is restored. One rule replaced both: no absence is counted during a wait.

## Measurements

Each run had real processes on 8 virtual cores that nothing else used, with 200 seats, 2 s blocks and three witnesses. 199 of the seats were stand-ins, and the disks were in memory.
All five replicas were killed with SIGKILL. That loses no unflushed write, so only the simulated tests drop those.
The **gap** runs from the last block before the cut until the first that pays. Less the time without power, it bounds the time from the replicas' return.

| run | cuts | the longest gap | so payouts resumed within | blocks after the outage's own |
|---|---|---|---|---|
| `power-cut`: a window of 60, 12 withdrawals a second, and one seat dead for over a window | 2, of 10 s | 12.1 s | 2.1 s | 1 |
| the same again | 2, of 10 s | 13.8 s | 3.8 s | 1 |
| a file that `fb3032d8` loads too: the reference window, and 1,000 a second. The third cut also killed the honest validator. | 3, of 5 s | 11.0 s | 6.0 s | 2 |

The last run's p99 from request to payout was 12.0 s, where the drill on `fb3032d8` had 633 s. That drill was not repeated, and had another load.
In each of the five cuts whose logs we read, the `resume` came 0.35 to 0.48 s after the `outage`, because [a new leader's second block comes early](../internal/replica/leader/schedule.go). The rest is the replicas' start and their election.
A witness used 0.15 s of a core in 140 s, and 35 MiB. No run had witnesses at a distance, or a replica with hours of blocks to replay.

On a simulated cluster, a thief with the replaced key and three hostile seats sign a theft after old images are put back. It settles within ten blocks if the witnesses are put back too. In the four cases in which they are not, nothing settles.

## What was searched

[proofs/witnesses](../proofs/witnesses/main.go) checks three things.

- **Safety.** The adversary picks any block, which holds a rekey, a bucket's refill and a cancellation. Once it is witnessed, no history may confirm or enact without each of these, or what a served wait gives in its place. None may lack the block unless it has served a wait since.
  The authority may be wrong. That excuses harm only until a witness shows a conflict, or the next outage.
- **A plain power cut.** From every state with no restore behind it, any R witnesses end the wait with no tick and no signature. No bucket is filled, and no notice begins again.
- **Healing.** From every state, once all witnesses answer, one wait brings them into line. The authority is needed only if too few have kept their files.

Unless a row says otherwise, W = R = 2 of 3, any witness may be emptied any number of times, and one image is kept at a time. It may be swapped with the disks, so a restore may also go forward. The states are those of all three checks.

| search | states | in CI |
|---|---|---|
| late heads, a mistaken authority, and a window of 2 | 1,704,437 | yes |
| late heads | 244,491 | yes |
| a change, in which the two that stay may be emptied | 4,749,931 | yes |
| two images | 203,160 | yes |
| W = R = 3 of 5 | 97,417 | yes |
| late heads, and W = 2 and R = 1 of 2 | 38,627 | yes |
| no list at first, and a window of 2 | 244,860 | yes |
| no list at first, and late heads | 2,264,689 | no |
| no list at first, and a change, after which one of the first list may be emptied | 21,151,829 | no |
| a change, and any witness emptied | 8,618,628 | no |
| a change, a mistaken authority and a window of 2, with none emptied | 14,463,906 | no |
| a change and late heads, with W = 2 and R = 1 of 2, and none emptied | 10,149,456 | no |
| a change and two images, likewise | 10,807,636 | no |
| two images and late heads | 6,726,100 | no |
| late heads, and W = R = 3 of 5 | 6,117,653 | no |
| late heads, and W = 3 and R = 2 of 4 | 1,534,926 | no |
| late heads, and W = 2 and R = 3 of 4 | 1,077,484 | no |

**Two searches of the first model did not finish, and were not tried again.** With lists of three, a change together with late heads, or with two images, was stopped after 200 s and about 5 GB. Neither had found an error. No search has every kind of fault at once.

All 41 planted errors are caught, each by the harm that its rule is there to prevent. One of them needs `-large`. The usual run takes 130 core-seconds on a busy machine, and 1.1 GB. Before the changes above it took 51.

## What it costs

- **An outage with too few witnesses restarts a pending notice,** unless the authority signs. So does every outage of an hourly chain of edition 5.
- **A rekey that is not yet witnessed has lost its window.** On edition 4 every outage left its owner that time. `playing-key` therefore fails if it is not witnessed in time.
- **After an open wait that runs out, a dead seat has its veto back,** until a game empties its bucket again.
- **A witness that was away for a whole firm wait costs another,** when it returns with a lost head. The bit that we dropped would have saved that until the next outage.
- **A stall of over 10 s costs a window if too few witnesses answer.** Before, it cost nothing more.
- **A witness that lies can cause waits without end,** and so hold off an amendment until it is replaced.
- **If most witnesses are away for longer than the retention,** their heads are pruned, and only the authority can reseed them.

## What the model leaves out

- **Raft and the gate.** The committed log is one thing, and only one history grows at a time. A restore of a majority always passes through an outage that the gate marks.
- **Images with memory** whose clocks go back too. No wait begins until a witness shows the conflict, which takes a block or two, and a thief may be quicker.
- **Witnesses that lie, lose a flushed write, or are restored.** One such witness is enough for a theft, since R + W = N + 1. `TestWitnessesThatAreRestoredWithTheReplicasVouchForAThief` plays that.
- **The votes and the game.** A bucket is one bit here, and the owner is assumed to repeat a lost rekey within a window of ticks.
- **A second change of the witnesses,** and a change of N. The authority's record gives the lists one order, and the command signs none until the last is in force.
- **Two delayed heads at once, and time.**
- **A new era for a conflict.** Feeds and receipts [go by hash](naming-a-history.md) in any case.
