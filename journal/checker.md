# A checker that shares nothing with the rules

**Problem.** A drill is only as good as its verdict. A checker that calls the ledger's code agrees with
the ledger's bugs, and one that only adds up totals misses a payout sent to the wrong user.

**The model.** The checker has its own model of the rules. It was written from [the protocol](../docs/protocol.md) and [the guest's page](../docs/machine.md#the-guest), without reading the ledger, the game,
the pool or the guest. It sees a block's entries and must reach the same outcome, byte for byte. It
visits every node in every block to run the timers, where the game keeps them up to date. On its first
real record the two agreed. When the clock rule was corrected ([clock.md](clock.md)) both were changed
together, so for that one rule they are not independent; a test holds it to figures worked by hand.

After the first outcome that it cannot reach, the model stops, since every later block would differ
for the same reason. Payouts are matched by a separate pass that does not stop, so a theft is still
listed payout by payout.

**Finding the true claim.**

| option | cost | why not |
|---|---|---|
| ask the honest validator | none | it is what is being checked |
| execute without hashing | a small part of a rebuild | a `history_only` lie has the right end state, and would pass |
| *chosen:* rebuild the whole history | 121 CPU-seconds for the whole check | |

The 121 CPU-seconds are for `kestrel check` on 3 million accounts, 40,000 withdrawals and 3.8 billion steps: 42 s on 8
cores that were busy with other work, and 1.1 GiB. Before two leaves were packed to a chunk, a bank run of
400,000 took 341 CPU-seconds and 1.7 GiB. Its record was 341 MB, of which 138 MB is the genesis.

**"A refusal changes nothing" needs the attempts.** At first the record held each call to the client.
But the client asks again by itself when a replica fails, so a `busy` may follow an unseen attempt that
is later applied. Excusing every such refusal would check nothing, and a client without failover would
not be the one that users have. So the record counts the HTTP requests behind each call, and a refusal
binds only if it was the only attempt.

**Stale reads need a forgetful client.** The client discards an answer older than one it has seen, which
would hide a replica that serves old state. Each sampled read therefore has a client of its own. To see
that this can fail, the read barrier was taken out of the replica and one follower was cut off from its
peers for 3 s: 44 stale reads were reported, and none with the barrier back.

**Doctored records.** The tests stage a real dispute and then spoil it in some 50 ways, each of which
must be reported under its own rule. Seven more records stop just short of a breach, and must pass.

## The round in which a validator comes back

`alone.toml` failed `slow_move` in every run at `e5cb0bb`. Its blocks take 100 ms, and a wiped validator owes 500 moves at once. Replays were then made 4 to 12 times cheaper, and at `a213a99` it failed again, for two moves.

Both had missed one tick, as they may, and then the validator was killed. It came back near the end of a round and got 23 moves into that block. The next block held 500, these two among them. The checker had counted the
round of the 23 as their second chance. So a validator that kept those 23 back for a block would have passed, although it is slower in every way. The rule was wrong.

We did not make the validator wait, which would have satisfied the rule and helped lies. Nor does the leader ask for the oldest moves first, since [its order must be secret](rounds.md). Now the round of a return cannot be a move's last chance,
provided that it fits in the absence budget. As before, every move must be in by the first whole round after the return, and one that was already late is still late. The scenario is unchanged.

## A return on too few cores

On four cores `chaos` sometimes breaks `slow_move` in epoch 7, as the last release does. CI gives it eight. A wiped validator comes back there while two wiped replicas refill, and it has two rounds of 75 ms for 40 moves.
In one failure it made 7, 29 and 0 moves in three ticks. The first two figures are what its credit allows in two round trips.

That epoch's faults were played again with every question timed. A move that takes 0.2 ms took 20 to 160 ms just after the return. In the 0.4 s after each of three returns the validator ran for 80 to 140 ms,
and its threads waited about a second in all for a core. After the two later returns the refilling replicas ran for 140 to 250 ms each. The checker excuses nothing that the drill's own nodes take, and the promise assumes that the validator has its cores.
No turn was seen lost to a wrong decision. But other programs crowded those cores too, so this is likely and not proved.

In one short profile, a third of the validator's own time then went on saving the state that it had just computed. Putting that off might help a little, and was not tried. Neither the scenario nor the checker was changed.
