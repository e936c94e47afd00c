# Trying to steal with votes, before they became the default

This follows [a first attack](attacking-votes.md). It was aimed at what had changed since: [absentees and newcomers](absentees-and-newcomers.md), next keys, twins, witnesses and debts.
One way to outvote an honest seat was found, and mended. It was in how votes travel, and none was found in the ledger's rules.

## What broke

- **[Bug 3360](bugs/bug-3360-a-refused-vote-kept-out-the-true-one.md).** A vote that the ledger refused could keep out the seat's true one, in every call, though the seat had four sound paths.
- **[Bug 3340](bugs/bug-3340-wrong-ends-refill-a-bucket.md),** which a drill had found, was mended too. A seat that miscomputes could delay users again and again.

Bugs 3180, 3203 and 3360 all lie between the validator and the ledger, where `proofs/votes` has one assumption and no model. The next search should begin there.
The ledger's tests now also check that each vote which the work list calls checked fits the ledger.

## A siege of the real ledger

`proofs/votes` has the ledger's arithmetic, and its rules for lateness, sparing, emptying and filling were read against the code and match it. But it has no bonds, timers or brake, at most four pending epochs, and no false history with the true end.
That last one matters: liars can settle such a claim's epoch just before the true claim lands, so that the honest seat must claim again in the next game.

So [a siege](../internal/rules/ledger/siege_test.go) plays the ledger itself, with real claims and splits. Every honest move takes as long as it may, and the seat has one bond.
Three liars choose its lost ticks, hold back ticks, lie, settle, and have restores and outages. Its owner rekeys, and a dispute keeps it busy for as long as the page allows.
One run in eight has the reference's times. The rest draw small constants, and take the shortest window that is valid.

| the honest seat | runs | blocks | lies confirmed | most tokens lacked at the reference, of 270 |
|---|---|---|---|---|
| loses both budgets | 200 | 624,880 | 0 | 184 |
| the same, while an amendment turns votes on | 200 | 624,880 | 0 | 188 |
| is at the stated limit of 41 ticks behind | 200 | 624,880 | 0 | 11 |
| loses both budgets, and brakes | 48 | about 80,000 | 0 | 214 |
| loses a whole window, as a control | 158 | 380,286 | in 55 runs | 270 |

Without the brake it never lacked more than 84% of its cover. **My first liars showed nothing:** they spent each lost tick as soon as they had it, so at the reference the seat lacked no token, even in the control.
They must hoard the budget and spend it at once. `KESTREL_LONG=1` plays 48 runs of each row.

### A slow seat has no budget to spare

The two promises are separate, and do not add up. These runs had a message in every block, for 6,000 ticks, and liars who censor in one burst or let one message through in each period.

| lost ticks in each 600 | 60 s behind | 68 s | 74 s | 80 s |
|---|---|---|---|---|
| 30 | holds | holds | holds | holds |
| 90, the censorship budget | holds | holds | holds | **outvoted in 96 minutes** |
| 210, both budgets | holds | holds | **outvoted in 35 minutes** | **outvoted** |

That is two strategies, and no proof. By the formula, a grace of 35 would cover 80 s with the censorship budget. It was not chosen, since it leaves no room for the brake.

## On real processes

Each ran once, with blocks of 0.2 to 0.3 s on three cores of a crowded machine, and the checker passed each record.

| run | result |
|---|---|
| A chain of fb3032d8 is upgraded in mid-dispute, under load, and amended to edition 5 with eight epochs pending. Four liars then vote for a theft, and the owner rekeys by a next key. | No lie was confirmed, and all 3,400 requests were settled. |
| The same with `--kernel`, and the validator frozen for 16 s, which is nearly all of its 60 ticks, just after the switch. | No lie was confirmed, and all 3,000 were settled. It kept about 60 of 92 tokens. Providers stopped buying, for lack of `approved_guests`, which the runbook had left out. |
| All five replicas get old disks back, which undoes a witnessed rekey and five closes. The validator is shut out until its owner repeats that. Liars vote for a theft meanwhile. | The witnesses made the wait firm. No lie was confirmed, and the liars were emptied in that one window. Fast exits and the feed were right afterwards. |
| Seven liars vote for thefts in three epochs. The validator is wiped and then censored, the leader is killed every 6 s, and a fifth of the withdrawals are sold. | Every promise held. |
| The only honest seat hands over in mid-dispute, to a new seat with twins, by `safe-to-stop --successor`. The old validator is then frozen, and each twin in turn. | No lie was confirmed, and the new seat's bucket was full at each look. In an earlier run the successor never got its seat, and `safe-to-stop` rightly refused. |
| `outvote-small` and `votes-small`, with three slots. | Every promise held. |

## The designs' attacks

Each attack in the design and its two reviews was matched to a test or a planted error, mostly by the test's name. These had none.

| attack | now |
|---|---|
| Each replica gets another vote from a seat. | `TestLiarsWhoGiveEachReplicaAnotherVoteCostNoTick` |
| A restore brings back a stolen key, which votes in the wait. It was only in the model. | `TestAKeyThatARestoreBringsBackSettlesNothing` |
| A watcher that starts late must audit a settled epoch, and raise no alarm about its claim's history. | `TestFindsASettledLieWheneverItStarted`, `TestASettledEndRaisesNoAlarmAboutItsClaimsHistory` |
| False offers, a leader that dies after an offer, and a payout listed before its withdrawal. | They need the offer, which is not built. Attacks on fines do not arise either. |
| Stamps that wrap in a settling block. | Still not played. No rule of votes reads a stamp. |

## Only read, with no flaw found

- **Making an honest seat look absent.** Its vote is refused only while a lone lie stands before it. Its own claim ends that, and every vote then counts. A game ends a window after its first claim.
- **Next keys.** The vote is the same true statement, and is tallied only if the block has named that key.
- **The extra block after an election** is no tick, so it charges nobody and ends no game.
- **A vote's later epochs** name no start, so the validator's histories must form a chain. It drops any state whose start is not the end before it.

**Not tried:** 200 seats; debts on real processes; bug 3360 on real processes; a validator short of processor time in the largest dispute.
