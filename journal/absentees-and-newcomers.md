# A broken seat costs one window, and a new one none

[Votes](votes.md) first missed two of their targets, and a closer model then found a third fault. [docs/votes.md](../docs/votes.md) has the rules.

## Bug 3200: a dispute bought a second window

A tick with rivals refills every bucket that is not empty, since liars can keep an honest seat too busy to vote. So it refilled dead seats too. One bond bought its own dispute, and then a window more, and could be repeated.
A seat that signed a wrong end did that to itself: its claim began the dispute, and every vote counts during one.

| option | verdict |
|---|---|
| Charge in a dispute, or freeze the buckets. | The model runs an honest seat dry with each. |
| Refill only the seats that move in the dispute. | A liar can make the true moves first. The honest seat is then busy and unseen. |
| Spare a seat only until an epoch has been overdue for a window. | Its bucket is then full, and drains for a second window. It gains nothing. |
| Empty a seat whose silence has lasted a window. | A seat that is always 60 ticks behind in a dispute is never timely, and would be emptied though it wins every game. |
| Empty a seat whose vote the game shows to be false. | A thief with its key for one block could empty it. |
| **When a game confirms an epoch, empty each seat that has had no true vote on it since the close.** | Built. |

**No rule exists while a dispute may silence an honest seat for as long as it lasts.** The ledger then sees the same of that seat and of a dead one, and must give both their budgets afterwards.
So the rule rests on one more assumption: a dispute delays a vote by less than a window. The game needed that already. A game ends a window or more after its close, and a seat that has not executed the epoch by then would have lost it to a lone lie.
What is lost is luck. A seat that was away for a whole dispute, while another defended, used to come back with a full bucket. Now it comes back empty, as it would with no dispute.

The ledger needs no clock for this, only one number for each seat: the newest epoch that had closed when it last lost votes. The model finds a theft without each of these four exceptions.

| no bucket is emptied | or else |
|---|---|
| for an epoch that closed before a rekey | an owner who shuts out a thief in a dispute's last block loses the veto |
| for one that closed before a vote replaced others | a thief can empty the bucket within the budgets |
| for one that closed before a newcomer caught up | it is told that it is safe, and then emptied |
| during the wait after a restore | its vote may be in a lost block |

Two things outside the rules had to change. **The brake** went by the bucket, which a dispute keeps full, so a validator would have held back its vote until the game emptied it. It now goes by the seat's silence too.
And **a full bucket no longer shows that a seat is there,** since a dispute fills it. Whoever hands over must also see that the other seat is not late.

On real processes, with blocks of 0.4 s and a window of 24 s, one of two validators was killed, and a liar made one claim 12 s later. A withdrawal was sent every 2 s. There was one run of each, side by side on a crowded machine.

| | withdrawals that waited 2 s or more | so users waited for about |
|---|---|---|
| before | 29 of 36 | 58 s: the dispute, and a window |
| after | 20 of 36 | 40 s: until the dispute's end |

A hostile seat can still escape by a rekey, or simply by voting. The rule is for broken ones.

## Bug 3201: users waited for a newcomer

A seat with fresh money started full, so every withdrawal waited while its validator downloaded the state, or for a window if nobody had started it.

| option | verdict |
|---|---|
| Start the validator before staking. | Replicas admit no validator without a seat, and a slip would still cost a window. |
| Start every seat empty, and let it refill. | It is the simplest. But a hand-over takes 15 minutes more, and an empty bucket has the short grace, so a newcomer that is 10 s behind never gets a veto. |
| Fill the bucket at the first vote. | A validator that is replaying old epochs votes on those, and users would wait for the rest. |
| **Start empty, and fill the bucket in the first tick in which the seat is within the long grace.** | Built. Money that is unbonding still gets no filling. |

The first review wanted a newcomer to have a veto at once, for hand-overs. But the old seat must run until the new one is full in either design, and a chain with no honest seat before the newcomer was open to theft already.

My first rule filled a seat at once in a chain's first 30 ticks, when nothing is overdue, and a real join then cost users 6 blocks. The seat must now have voted.
On real processes, five withdrawals during a join took 0.8 to 1.1 s, as before it. The bucket was full within 6 s of the validator's start.
Leaving needed no new rule: nobody waits as long as the validator runs until its seat is vacated. Stopping it early cost 11.5 s, until the seat was vacated.

## Bug 3203: old votes could keep a seat late

The model let the honest seat send only its newest vote. But whoever cuts a seat off can keep the votes that it signs meanwhile, and later give the leader one in each call. Each took the seat's one slot, and so kept out the vote on all epochs.
With that added, the search drained an honest seat at a spacing of 2 and a grace of 3. A dispute's busy ticks build up old votes for nothing, and the ticks after it pay for them.
At the reference constants I estimate up to 17 tokens beyond the cover, which is no theft. It was not played on real processes.

I first blamed the formula, which counts one close in each period and not in each spacing. With the larger allowance the search failed just the same.
So each seat now has two slots, and a vote on every closed epoch has one to itself. It then travels exactly as a claim does, which `proofs/worklist.pml` already covers. A Spin model with one shared slot needs five blocks, and did not finish in 200 s.

My first version stopped ticks. The links carry one move for each key, and both votes had the same. So a follower reported a vote that it never sent, and the leader waited for it. No unit test saw that, and two drills failed with `no_ticks`. The key now names the vote's last epoch.

## Bug 3202: seats that prove no page

The leader asked three seats at random for an epoch's early pages, and passing is free. With 199 such seats, nearly every payout came a block late.
It now asks those that last proved a page, and asks a better one later in the call if that one's vote came through a peer first. With 20 passing seats and one validator in a simulated cluster, only the first of 40 epochs was late.

## The brake stays short

It holds a withdrawal for 36 ticks, and on real processes took 37 blocks. That is all the slack that a bucket has, since a vote that is held back looks like an absence. These would give a window:

| option | why not |
|---|---|
| Spend the whole bucket. | The seat loses its veto just when a guest is making money. |
| A vote that says "true, but wait", at no cost. | One hostile seat then delays everyone for ever. |
| The same, once a week for each seat. | It is safe, and brakes only the first epoch. It needs a second bucket and a second kind of vote. |
| The leader holds back settlements if three electors ask. | Three can delay everyone anyway, so it gives a cartel nothing. But it does nothing for a lone honest seat, and the checker could not tell it from a slow leader. |

No application can make money, and new chains for real money have the kernel. Any chain gets one more tick of brake for each that it adds to its window.

## What the models now cover

`proofs/votes` gained both waits after a restore, amendments, lapses, newcomers, honest seats that take turns, and disputes around a broken seat. It plants 31 errors, and catches each. Its largest usual search has 2.7 million states.
All 24 searches of `-sweep 2` hold, in up to 25.9 million states. With `-pending 3` I ran the twelve smallest, and **two failed.** Liars ended one dispute after another at once, each time leaving a lone lie that kept the seat's vote out.
The model counted an epoch's window from its close, and so let the last game end a tick after it was contested. A real game's window runs from its first claim. I changed the model to that, and no rule, and all twelve hold. Four pending epochs were not searched again.
Two earlier accountings of "a whole window" were wrong. One let two budgets fall in one window, and one counted a thief's ticks twice. Neither changed a rule.

A wait after an outage that runs out fills the buckets at its end. So a dead seat is full again, until the next game empties it. On a busy chain that takes at most 30 ticks, and on a quiet one it costs one more withdrawal a window.

**The bound on the wait** now allows for 278 KB of tallies in every block, flooded twice over. They fill no lane, so they only add slow blocks: two at the reference constants. The promise stays 700.

## Tried on real processes

Each had five replicas, two validators, a watcher and a provider, with blocks of 0.4 s. None showed a fault in the product.

| run | result |
|---|---|
| Load, fast exits, receipts and feeds; a validator, the watcher and the provider wiped; a join and a leave | The checker passed all 1,515 requests. |
| All disks put back, with `--restored` | One withdrawal waited a window, as forecast. The feed refused a lost cursor, and a lost receipt failed against a new one. |
| `recover` from a backup, with one validator dead and the other wiped | One window, and then one block. |
| A guest makes $1 billion | The brake held each withdrawal. One that the escrow could not pay became a debt, and a wiped validator and watcher both raised the alarm again. |
| `ambush-small` with votes and a window of 100: 159 lies, a censor and a wipe. It has one validator, and blocks of 0.2 s. | Every promise held, and the honest bucket stayed full. |
| A chain of fb3032d8 is upgraded and amended under load, with a dormant seat | The checker passed all 1,667 requests. The dormant seat cost one more window at the switch. |

After that amendment the provider stopped buying until it approved the new constants, which the runbook now says. That release's `withdraw`, `feed`, `status` and `balance` still work. Its `game` and `load` decode blocks, and hang.
