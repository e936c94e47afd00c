# Witnesses, to end the wait after a power cut

**This is a design and its model. None of it is built yet.** The product still waits a window after every outage of a majority, and bugs 2560, 2204 and 3003 stay open.

**The problem.** After an outage of a majority, the replicas cannot tell their own disks from old images of them. Old images may lack a rekey, and so give a seat back to a thief.
The ledger therefore confirms nothing early for a window. On `fb3032d8` a drill with a power cut had a p99 of 633 s, though every seat signed. The target is 20 s, with no operator.
Amendments make the opposite guess: an outage restarts no notice, so a cancellation that old images lack is simply gone (bug 3003).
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
| **Witnesses off the commit's path** | [The searches below](#what-was-searched). No time is measured. | **Chosen.** Raft and the boot gate stay as they are. Witnesses that are down cost only today's wait. |

The chosen design promises less than witnesses of every commit. A block is safe against old images only from the moment that it is witnessed, and the gate still needs all five replicas after a total outage.

## The rules that hold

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

## What was searched

[proofs/witnesses](../proofs/witnesses/main.go) checks three things.

- **Safety.** The adversary picks any block, which holds a rekey, a bucket's refill and a cancellation. Once it is witnessed, no history may confirm or enact without each of these, or what a served wait gives in its place. None may lack the block unless it has served a wait since.
  The authority may be wrong. That excuses harm only until a witness shows a conflict, or the next outage.
- **A plain power cut.** From every state with no restore behind it, any R witnesses end the wait with no tick and no signature. No bucket is filled, and no notice begins again.
- **Healing.** From every state, once all witnesses answer, one wait brings them into line. The authority is needed only if too few have kept their files.

Unless a row says otherwise, W = R = 2 of 3, any witness may be emptied any number of times, and one image is kept at a time. It may be swapped with the disks, so a restore may also go forward. The states are those of all three checks.

| search | states | in CI |
|---|---|---|
| late heads, a mistaken authority, and a window of 2 | 651,063 | yes |
| late heads | 160,222 | yes |
| a change, in which the two that stay may be emptied | 3,074,400 | yes |
| two images | 98,726 | yes |
| W = R = 3 of 5 | 69,762 | yes |
| late heads, and W = 2 and R = 1 of 2 | 25,651 | yes |
| a change, and any witness emptied | 6,101,566 | no |
| a change, a mistaken authority and a window of 2, with none emptied | 5,526,459 | no |
| a change and late heads, with W = 2 and R = 1 of 2, and none emptied | 6,229,763 | no |
| a change and two images, likewise | 5,373,189 | no |
| two images and late heads | 3,163,185 | no |
| late heads, and W = R = 3 of 5 | 3,919,131 | no |
| late heads, and W = 3 and R = 2 of 4 | 993,414 | no |
| late heads, and W = 2 and R = 3 of 4 | 701,575 | no |

**Two searches did not finish.** With lists of three, a change together with late heads, or with two images, was stopped after 200 s and about 5 GB. Neither had found an error. No search has every kind of fault at once.

All 36 planted errors are caught, each by the harm that its rule is there to prevent. The usual run takes 51 core-seconds on a busy machine, and under 0.7 GB.

## What it costs

- **An outage with too few witnesses now restarts a pending notice,** unless the authority signs. Today no outage does, and that is bug 3003.
- **A dead seat costs two windows after a wait that runs out,** since its bucket is filled at the end. Today the two overlap. A firm wait could fill the buckets at its start, as today. That was not modelled.
- **A witness that was away for a whole firm wait costs another,** when it returns with a lost head. The bit that we dropped would have saved that until the next outage.
- **A witness that lies can cause waits without end,** and so hold off an amendment until it is replaced.

## What the model leaves out

- **Raft and the gate.** The committed log is one thing, and only one history grows at a time. A restore of a majority always passes through an outage that the gate marks.
- **Images with memory.** These boot nothing, so no wait begins until a witness shows the conflict, and a thief may be quicker. The model's error "an outage begins no wait" is much like that case. A block that is [over 10 s late](naming-a-history.md) could count as an outage, which would narrow the gap.
- **Witnesses that lie, lose a flushed write, or are restored.** One such witness is enough for a theft if R + W = N + 1. So a retired or reseeded witness's old file must never run again.
- **The votes and the game.** A bucket is one bit here, and the owner is assumed to repeat a lost rekey within a window of ticks, as today. `proofs/votes` fills buckets at a wait's start, and must be run again for rule 8.
- **How ancestry is shown.** The leader can check that a witness's head is in its log, and name that head in its message, so that the witness compares just one hash. The model allows all that this would do.
  A head that has been pruned cannot be checked. Calling it a conflict is safe, but costs a wait. Refilling it as if it were empty should be safe too, but was not modelled.
- **A second change of the witnesses,** a change of N, W or R, and two different changes on two histories. The authority's record must give the lists one order.
  If images from before a change come back after all of the old list is gone, the operator must supply the new list.
- **Two delayed heads at once, a change of leader, and time.** A new leader has no answers, and asks again. Nothing here shows that 20 s are met.
- **A new era for a conflict.** Feeds and receipts [go by hash](naming-a-history.md) in any case.

## The order in which to build it

Each step can be released by itself. No wait ends early before step 5.

| step | what | where |
|---|---|---|
| 1 | The witness: rules 2, 9, 10 and 13 as one pure function, and a file round it. Replay the model's counterexamples against it. | new `internal/witness` and `api/witness.proto` |
| 2 | Run one in each beacon, which has no key or state today. Certify the keys, and write the first list and each genesis file. | `cmd/kestrel/{beacon,certify,init,devnet}.go`, `internal/setup`, `internal/lab/cluster` |
| 3 | The leader sends heads, and counts answers by generation. Add the witnessed height to the status, an alert for unwitnessed blocks, and the commands' wait (rules 1, 3, 4 and 10). | new `internal/replica/witnessing`, `internal/replica/{status,metrics}.go`, `cmd/kestrel/{bond,playingkey,amend}.go` |
| 4 | The ledger's side, in a new edition: the boots in the roll, the firm wait, the notice, and filling at the end (rules 5 and 7 to 9). This alone closes bug 3003, but every outage then restarts a notice. | `chain/{roll,edition}.go`, `internal/rules/ledger/agreement.go`, `internal/replica/leader/{agreement,hold}.go`, `internal/lab/check`, `proofs/votes` |
| 5 | The entry that ends the wait, on R answers (rule 6). This closes bugs 2560 and 2204. Drill a power cut and old images on real processes. | the same, and `internal/replica/forecast`, `internal/lab/drill/outage.go` |
| 6 | The authority's signature and reseeding (rules 6 and 11). Until then, losing a quorum of witnesses means today's wait after each outage. | `cmd/kestrel/recover.go`, `internal/replica/consent.go` |
| 7 | A change of the witnesses (rules 12 and 13). It had the longest counterexamples, so build it last. Until then, a witness moves by being emptied and refilled. | `chain`, `internal/rules/ledger`, `internal/setup/issued.go` |
