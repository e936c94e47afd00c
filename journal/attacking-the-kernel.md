# Attacking the kernel's first slice

**The question.** The [kernel](kernel.md) and [its ledger](kernel-on-the-ledger.md) had each been tested by their authors. Here someone who wrote neither used them as a newcomer, read both, and then tried to lose money, make it, or get a wrong answer.
No attack moved a cent wrongly, halted the kernel or crashed a node. Five things broke, all in the programs around the kernel. Every figure is of a single run, on two cores of a busy machine.

## The method

Random images almost always fault at once, so they test little of what users are told. We wrote one application, [the puppet](../cmd/kestrel/testdata/puppet.c), that does what each call's data says: take, pay, store, emit, reject, fault, loop, or run out of room.
[A model](../cmd/kestrel/puppetmodel_test.go) of 130 lines works out from the signed moves what must follow. It shares no code with the kernel, the watcher or the checker.

Six users each send two moves at a time, so that a call and a sale of one account meet in a block. They pay accounts that are open, that open later, and that never do.
[The tests](../cmd/kestrel/puppet_test.go) record each verdict, result and event as it is first given, and ask for it again at the end. They follow each user's feed throughout, and compare it with the model block by block, as they do every account's whole feed at the end. They also check balances, storage, holdings and the watcher's alarm, and that each withdrawal which a provider bought was accepted.

| while users play | answers | of which rejections | sales | wrong |
|---|---|---|---|---|
| the leader is killed, and later wiped; the watcher, the validator and a provider are wiped | 1,094 | 268 | 153 | 0 |
| the built-in guest is amended to the kernel, the fee rises, two nodes are wiped, and the kernel is installed again | 1,711 | 278 | 199 | 0 |
| the replicas are restored under a running watcher, and lost applications' numbers go to others | 202 | 54 | 10 | 0 |
| by hand: a restore to before the move to the kernel, and the move again | 555 | 53 | 24 | 0 |

The first run of the first test ran out of its two minutes. It asked for the old answers one at a time, beside two other chains on the same two cores. Run alone with timestamps, to find the cause, it passed, and each answer took 27 ms. It now asks for 16 at once, with the same workload and the same limit.
Our first test of amendments proved less than it seemed to. All its sales came before the move, since a provider stops buying under a guest that its operator has not approved. It now approves the kernel, and demands sales under it.

## What else held

| attack, on a devnet | result |
|---|---|
| An application pays an exchange's address, and then rejects, loops or runs out of room. It tries to take from that address. | The example exchange, and `fb3032d8`'s command and TypeScript client, credited just the payments that stood. |
| `fb3032d8`'s command deposits, withdraws, sells and reruns a file of payouts. | All worked. It shows the four new rejections as `invalid`. |
| The largest allowance, 16.5 million, is spent on a loop as often as the bucket allows. | 16 withdrawals took 0.7 to 1.6 s, against 0.8 s with no calls. |
| 64 KiB images of random bytes, and one purchase of room, buy the whole heap in 207 s. | Withdrawals took 0.8 to 2.2 s meanwhile. 37 deployments were refused as `room_too_dear`, as the price doubled under them. Afterwards deposits, calls, fast exits and the retry of a deployment worked. |
| The validator and the watcher are then wiped, with 45 epochs unrecorded. | They caught up in 0.45 and 1.4 s, over loopback. The watcher vouched after 51 s. Before the wipe they had peaked at 207 and 381 MiB, and the replicas at 660. |
| Six false claims in an epoch that was opened for a failed call. | None was confirmed. No dispute came down to a proof; the drill `applications` has those. |
| Fuzzing images, the converter and the three moves, for 25 s each | 289,000, 3,300 and 126,000 runs found nothing. A seed that we wrote by hand made the converter panic on a section that lay before its place. |

## A stranger emptied every history (bug 3120)

An application may pay any account in any epoch, so a watcher's feed read each epoch's file of changes, and stopped a page after 64. That held for every account, as soon as anyone had paid 34 cents for a deployment.
The wallet and the explorer show one page, newest first. So an account that had been quiet for 64 epochs, which can be four minutes, showed no history. Reading 30 days would have taken 10,000 pages.

| option | why not, or why |
|---|---|
| The kernel notes when it last paid each account. | That survives wipes and restores for nothing. But it adds 32 MiB to the state, or some 30 s to a recovery that has 22 s to spare, and fuel to each payment. |
| Each epoch points to the last that paid any stranger. | One payment in each epoch defeats it. |
| An index in the watcher's memory | After each restart it would have to read 650,000 files, and check each against the ledger. |
| Newest first, list the ledger's events and skip the adjustments. | Money would be missing from a history that looks whole. |
| **The last epoch of each span lists the accounts that were paid in it.** | The lists go into that epoch's file of changes, so there is no new file, task or format. |

Spans have 16, 256, 4,096 and 65,536 epochs. A feed passes over the longest that does not list its account, and still reads the epochs of that account's own messages. By arithmetic, 30 quiet days take some 55 lists and 15 epochs at most.
A list may be missing: the watcher restarted within the span, or it had over 65,536 accounts. The feed then goes by the shorter spans, so a list can save time, and its absence costs nothing else. A wiped watcher makes the lists again as it checks the old epochs.

A list speaks for earlier epochs than its own, so its epoch's end and inbox do not tie it to one history. It therefore has the time of its block, as an adjustment does, and counts only while the ledger has that block. Raw guests gain as well.

With 300 epochs, the newest page was empty for every account before, and now holds the whole history. A watcher that we made pass over every span was caught by the puppet's test, in 21 feeds.

## Three smaller bugs

- **Bug 3121.** The linker dropped a C constructor without a word, so the application ran with its variables unset. An immutable application could have locked money that way. The build now fails, and says why.
- **Bug 3122.** `kestrel call` made its dry run before it asked whether the call had been made. After a success that is a dry run of a second call. If that needed over 64 fees, the retry exited 1, and never reported the first. The estimate now comes just before signing, with the other prices.
- **Bug 3123.** Dry runs waited in one queue, outside the port's turns, so their time was charged to nobody. One host with 200 connections and a loop made 305 of 432 fail, and ours took the whole 5 s that it had. A call then falls back to little fuel and no room, and can fail at its sender's cost.
  A trial now gets 262,144 steps in its caller's turn, and queues only if it needs more. Under the same flood the command took 0.1 s.
  We first lowered the allowance for that run. But an application can read its allowance, and so would have answered otherwise. Limiting the machine's steps leaves the call as it is. Longer trials can still be crowded out.

`fb3032d8`'s command also could not read the new reason `unknown_application`, and so said for ever that a call "may or may not be saved". A call that names no application is now refused as `not_enabled`, which it knows.

## The 144 swaps that failed

The drill `swaps` buys for 2 to 100 cents, which raises the token's price from 1 cent to 3.6. A purchase of 2 or 3 cents then gets no token, and the swap rejects it.
The swap's arithmetic alone, on five such loads, rejected 103 to 142. We did not read the drill's own verdicts.

## Left as it is

On a pruned chain, a wiped watcher can execute only from the oldest state that the replicas keep, which may lie some epochs after their oldest block. An application could have paid anyone in those epochs.
So a feed that starts before that state fails with `data_loss` for every account, where under the built-in guest it fails only for those with a message there. We saw that with a retention of one second. The answer is honest, and a watcher that was running lists the payment.

## Not tried

A wipe with a full heap over a slow link or beside lies; a notice while calls hold the guard at 5/8; deployments in a flood of the public port; and spans of 4,096 epochs or more.
