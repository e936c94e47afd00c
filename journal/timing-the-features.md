# Timing the features, and faults under three of them

**The problem.** Each feature had been timed only by its author, at a size of the author's choosing. Held calls, `SubmitEach` and `--signer-command` had had no tester who did not write them.

## Method

Two devnets with blocks of 2 s, and data in memory. Their eleven daemons and the caller shared six cores of a Xeon, whose other cores ran drills. So a replica had one public core, and no caller was exempt.

| | accounts | assets | seats | `block_moves` | rows of a payout | events of a feed | application | its calls with events |
|---|---|---|---|---|---|---|---|---|
| small | 1,000 | 3 | 1 | 4,096 | 700 | 701 | 192 bytes | 76 |
| large | 3 million | 370 | 200, of which 199 are silent and have no veto | 49,152 | 23,000 | 23,001 | 64,776 bytes | 5,303 |

A move began 0.2 s after a block, so one block is 1.8 s, two are 3.8 and three 5.8. A command's time is the whole process, of which about 0.04 s is its start. A client's is the call, with new connections. Node's first request takes about 0.03 s.
All rows had one recipient. The Go client read feeds from the watcher alone. The command and TypeScript read the ledger too, and compare.

**The figures are rough.** Each move was timed once on each chain, and each query three times on the small one, for its median, and once on the large. The old and the new clients ran by turns only in their last payouts, and the same work varied by a third between runs.

## Before

Seconds, for the small chain and then the large one.

| | floor | command | Go | TypeScript |
|---|---|---|---|---|
| a withdrawal, until paid | one block | 1.82, 1.82 | 1.80, 1.81 | 1.82, 1.82 |
| mint | one block | 1.81, 1.81 | 1.79, 1.80 | 1.80, 1.80 |
| deploy | one block | 1.81, 1.82 | 1.80, 1.80 | 1.81, 1.82 |
| a call, with its dry run and result | one block | 1.85, 1.84 | 1.81, 1.83 | 1.83, 1.84 |
| payout in dollars | one block, which holds 24,576 rows on the large chain | 1.90, **9.9** | 1.82, **5.9** | 1.84, **23.8** |
| payout in an asset | the same | 1.93, not run | 1.83, not run | 1.85, not run |
| payout whose rows are not yet paid | the same | not run, **36.6** | | |
| a whole feed | 8 and 231 pages; 0.5 s for the large one's 12 MB | 0.23, **6.0** | 0.19, **5.9** | 0.25, **6.1** |
| an application's events | 1 and 54 pages | 0.07, **2.0** | 0.02, **1.7** | 0.05, **2.0** |
| balance | 2 round trips. The command also reads every purse, 8 at a time | 0.08, **1.26** | 0.01, 0.01 | 0.05, 0.04 |
| a move's receipt | 2 round trips | 0.06, 0.06 | 0.01, 0.01 | 0.08, 0.10 |
| a balance's receipt | 2 round trips | 0.05, 0.06 | 0.01, 0.01 | 0.07, 0.07 |
| the list of assets | 1 round trip | 0.05, 0.05 | 0.002, 0.004 | 0.04, 0.05 |
| a dry run | 2 round trips | 0.05, 0.04 | 0.01, 0.01 | 0.05, 0.05 |
| read | 1 round trip | 0.04, 0.05 | 0.01, 0.01 | 0.03, 0.04 |
| status | 1 round trip | 0.05, 0.05 | 0.003, 0.003 | 0.04, 0.03 |
| seats | 1 round trip | 0.05, 0.05 | 0.002, 0.004 | 0.04, 0.04 |
| build, from C | the compiler's time | 0.14, 1.9 | | |

The 36.6 s is the old command against the new daemons, with the validator frozen. Nothing else depends on the number of accounts, assets or seats. Every gap is in a long list.

## After

On the large chain, with every run.

| | before | after |
|---|---|---|
| payout whose rows are not yet paid, by command | 36.6 | 11.9 |
| payout, TypeScript | 23.8, 33.8 | 6.2, 9.9, 8.2, 8.2, 8.0; in an asset 8.2 |
| payout, Go | 5.9, 5.9 | 3.8, 3.9, 3.9, 3.9, 3.9; in an asset 3.9 |
| payout, by command | 9.9 | 10.1, 10.3, 9.9; in an asset 9.2 |
| feed, Go | 5.9 | 1.3, 2.0, 1.7, 1.7, 1.6 |
| feed, by command | 6.0 | 2.8, 3.8, 3.3, 3.6, 3.4 |
| feed, TypeScript | 6.1 | 3.8, 5.2, 5.1, 4.8, 4.9 |
| events, in all three | 1.7 to 2.0 | 0.4 to 0.8 |
| balance, by command | 1.26 | 0.22, 0.25; and 0.8 to 1.0 straight after 2,500 other calls |

On the small chain Go's feed fell from 0.19 s to 0.06, and the command's from 0.23 to 0.17. TypeScript's did not change, nor did any payout. Three more runs of each short query on the large chain were within 0.025 s of the first.

**A watcher answered 40 calls in a row each second.** Each call waits for a question to the ledger that began after it, and those were 25 ms apart. The sign was that three very different callers took the same 6 s.
The first guess was the port's limit on bytes, and the second the decoding of blocks, which the profile put at a twentieth of the work.

| option | verdict |
|---|---|
| A shorter pause, or none once the answer has come | Strangers could then make a watcher ask hundreds of times a second for ever, and use up its share of a replica. |
| Larger pages | It helps no other call, and the limit is in the API. |
| **Save up 1,024 questions in quiet spells** | Chosen. The lasting rate is still 40 a second, and a saved question waits for the last one's answer. A busy watcher is as slow as before. |

Two thirds of the watcher's processor time then went on opening a file and checking a section of it for each event. A page now reads each section once. The two changes were timed only together, but the balance depends on the first alone.

**The command asked for each row's verdict by itself,** 16 at a time, unless the row was paid already. The first run hid that, since all its rows were. It showed at 26.9 s once the batches were quicker, and would have beside any holdout.
It now reads the sender's feed at each watcher, newest first, and asks only about rows that some watcher does not call accepted. A call for many verdicts would be quicker still, but needs a new procedure and a way round it for older watchers.

**A payout had at most 32 batches on their way,** which is a third of a default block. With 96, Go takes two blocks and not three. The price is that one payout can hold 2,496 of a replica's 8,192 spaces for waiting callers.

**TypeScript was bound by its own processor.** Signing took 36% of its time, and half of that derived the public key again. Reading addresses took 19%, and made an `Error` with its stack each time.
Node's own Ed25519 now signs, addresses are remembered, and an order is built once and not twice. These were timed only together. A browser still signs as before.

## What is left

- **The command's payout has not gained.** It looks each row up three times, under four references, which is over half of the replica's work. A seventh of that replica's time went on reading the sender's address for each reference. It is now read once, which did not show in the time.
  One pass could go if `Payout` took the results of `CheckPayout`.
- The command and TypeScript ask the ledger for a page, and only then the watchers.
- A page of a feed reads all that its epoch did to the account. So an account with n messages in one epoch costs n²/100 to list.

## Faults

**Under load.** On a devnet with blocks of 0.5 s, three Go clients sent batches of 1 to 256 through `SubmitEach` for 130 s, and awaited a sample. The batches mixed two assets, transfers, overdrafts, copies, reused names, and moves that were unfunded or expired.
Three TypeScript clients awaited theirs, and 40 commands ran `withdraw --wait` through a signer that failed one time in four. The validator was frozen before each fault, so that calls were held.
The leader, and the replica with most held calls, were each killed, frozen for 15 s and wiped. Then two were killed together.

| | before the changes | after |
|---|---|---|
| envelopes, each answered once, and as `Move` tells it afterwards | 48,845 | 77,418 |
| waits in Go and in TypeScript, each ending as `Withdrawal` tells it | 2,976 and 357 | 4,439 and 765 |
| the recipient's two balances, against the answers | exact | exact |
| the commands' payments | 40 | 40 |
| held calls left at the replicas, and goroutines at the Go client | none | none |

**One at a time.** Waits by command and in TypeScript came through a fast exit, a kill of all five replicas, and a pruning chain, and were told when their withdrawal was pruned. Restores were tried with and without `--restored`.
With curl, both streams refused rubbish and input past the limits, and `SubmitEach` marked a pruned envelope and saved its neighbour. Signers hung, stopped, died in mid-payout, flooded their output, left a child, or had another key.
A debt was not tried beyond its own test, and nor was a replica with all the held calls that it can take.

No answer was wrong or lost, and nothing was paid twice. Three bugs showed, each now with a test that failed before.

- **Bug 4020.** When a payout's signer failed, the waiting batches each tried it again: ten times in one run. A module locks after a few wrong PINs. Go also finished a batch after its context had ended, and TypeScript went on for 1,700 signatures after its call had failed.
  Both now stop at the first failure. TypeScript may still have up to 32 signatures under way then, as it always could for so long a payout.
- **Bug 4021.** If a restored ledger had regained its height, `awaitWithdrawal` threw a plain error where Go says `ErrRestored`. It throws `Restored` once it has seen the withdrawal.
- **Bug 4022.** TypeScript's batches shared the signer, so the first of eight was sent after all 2,048 signatures. With a slow signer every order of a long payout would expire before it was sent, at each try. That was found by reading, and [Go had had the same](signer-command.md). Batches are now signed in turn.

A signer of 15 s cannot make a fast exit on a devnet, whose quotes last for less. It fails cleanly, and the manual now says so.
