# Two validators for each seat

## The problem

A withdrawal waits for the vote of every seat that has a token. So one validator's restart is a delay for every user, and ten minutes with none can let a theft through.
Two processes could always share a key, but `init` gave two validators two seats, and the runbook called that just as good. It is worse than one: either's fault then holds up everybody.
In a trial on `fb3032d8` each of two validators failed in turn. With one key all 1,000 withdrawals were paid within 10 s. With two seats, 300 were left waiting for a window.

The aim: one of the two is killed, cut off, frozen, upgraded or rekeyed, also in mid-dispute, and no withdrawal waits a block longer.

## What was measured

All runs are on real processes and loopback, with one honest seat, so that no other seat can cover for it.

**Calm.** `scenarios/twins.toml`: 2 s blocks, 100 withdrawals a second, 75 epochs. Each twin is killed, frozen, cut off and wiped, and the key is replaced once. It ran on three cores of a crowded machine.

| | epochs that waited 2 blocks, and not 1 |
|---|---|
| with a next key, and nothing else | 1, at the rekey |
| with all of the below | 0 |

**In a dispute.** `scenarios/twins-dispute.toml` with each fault, five runs at a time on eight idle cores. The figure is the disputed epoch's wait in ticks.

| fault, on the first twin and on the second | the turn goes to the last backer | turns are shared |
|---|---|---|
| none | 63 | 63, 63 |
| frozen | 64, 63 | 63, 63 |
| cut off | 64, 64 | 63, 63 |
| killed | not run | 63, 63 |
| the key is replaced | 63 | 63 |

Two earlier tries showed nothing. With liars who began at once, the wait was the window whatever happened, since lost ticks only count if the dispute is the last thing to end. And on a crowded machine the run with no fault took 64 ticks itself.

## The decisions

**Set both up.** `init` writes `twinN/` beside `validatorN/`, and `join` writes `DIR-twin/`. `--validators a,b` still gives two seats, and the twins have a list of their own in `cluster.json`, so older scripts start what they always did.
A devnet has no twins, since it has one machine.

**Take the next key from a file, with no restart.** A validator looks at `next.key` each second. That is the name which the runbook already used, so its old steps have no gap either.

| how it learns that the owner has named the key | why not |
|---|---|
| The head names it. | A replica hangs up on the old key before it sends that head. And one that restarts gets no head until it has the right key. |
| Try the other key after a refusal. | Nothing vouches for a refusal, and four tries with the wrong key come first, each a round trip or two. |
| **The grant in a replica's notice, which is a MAC under the key that it admits.** | Chosen. The first hail shows the key, and no message changes. Each replica has its own choice, since they hear of a rekey at different times. |

**Sign each vote with the next key too.** The rekey still cost a block, in three runs of three. The first guess was a slow redial of the downloads, but both twins were back within about 0.1 s.
The cause was the rules: a rekey drops the seat's votes, so that a thief's cannot outlive it, and that includes the vote in the rekey's own block.
Letting the old key's vote settle that block would have cost the owner a block against a thief, and changed a rule. Instead the backing carries the next key's signature, and the leader tallies after the users' moves, by whichever key the seat then has.
The second signature alone gained nothing, since tallies came first and a seat has one in a block. It is not flooded and nothing is promised of it. The leader checks it only for a seat that has named that key.

**Share the turns between the twins.** Votes never depended on the turn: a replica takes the furthest of any connection's, and refuses one that does not take the seat further, so a twin that is behind cannot use up the slot.
But moves go by the turn, which went to the last backer at all five replicas. A frozen twin then lost one round everywhere.

| option | |
|---|---|
| Ask the twin too, after part of a round. | It gives each liar a second credit in a round, on which the round's length rests. Not built. |
| **Odd replicas prefer one twin, and even ones the other.** | No seat gets more turns or credit. Moves are flooded, so one replica with the working twin is enough. |

That holds only while both have sent equal votes within a round of each other. Otherwise the dead connections of a machine that has been replaced would be preferred.
A twin that has failed a turn stays last until 30 rounds have passed and no game has a claim, so whoever holds its path still costs a game one turn at most.

**Ask both twins for early pages.** They went to the connection with the turn, so a twin that froze between its vote and its pages cost a block. With three seats or more, others covered that. No drill hit that short gap, and only a unit test shows the gain.

**`safe-to-stop` asks the validators themselves.** The design had each head count the seat's processes. But a frozen process stays connected for minutes, and the operator can reach both anyway. Alerts count ready validators by the `owner` label, for the same reason.

## What is left

- The turns are shared again only at the next close. So in a dispute, a validator that freezes within `pipeline_ticks` of its own restart can cost a tick, and so can a second twin's fault after the first's.
- Moves that a killed or rekeyed validator owed at that moment are lost for that round at its replicas, and rest on the twin's replicas or on the next round.
- Nothing here was run with a long round trip, where a rekey's redial takes about four of them.
- The sharing of turns has unit tests, and no model.
