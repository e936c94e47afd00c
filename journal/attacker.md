# An opponent with 3,184 histories

> The overlay is still how the attacker lies. The counts of moves and blocks are from plain bisection, which [wide splits](wide-splits.md)
> replaced, and the guessing described below has been taken out. [The worst attack](worst-attack.md) has the later attacker.

**The problem.** A real false history costs as much as the true one, which is minutes of CPU, and the drills
need 3,184 of them within a few blocks of the close.

**Options.** Executing each lie from its first false step is thousands of times too slow. Random hashes cost
nothing, but can be bisected only if they were built from the bottom, and could never pay a thief, so the
control (no honest validator, and the theft is paid) would show nothing. We chose an overlay: the true history
with one or two false leaves, and either the true leaves after them or an idle tail. A lie is then a few hundred
hashes and one replay. Its end state is the true one with a record of the outbox rewritten, held as the proof of
that one page, from which the proofs of all the others follow.

What this gives up: after its first false leaf, a lie is no execution of anything. `wrong_input` has the end
state of a misread amount, but not the steps between. The honest side never looks past that leaf, so its work is
the same. Only a nested lie has more: a few forged frames that the judge accepts ([worst-attack.md](worst-attack.md)).

**It agrees with a model that only counts nodes.** On the real ledger, pool and judge, with lies spread over 2^32 leaves:

| lies | honest moves | a model that only counts the paths' nodes | blocks to confirm |
|---|---|---|---|
| 1 | 34 | 34 | 301 |
| 2,400 | 54,496 | 54,496 | 388 |
| 3,184, in the last block, with `self_play` | 70,960 | 70,960 | 415 |

    KESTREL_LONG=1 go test ./internal/lab/attack -run ReferenceConstants -v

Against five real replicas at four times the reference pace (500 ms blocks), 199 keys with 3,184 lies made
105,072 moves, and 101 blocks were full.

**Three times it was too kind,** and each time the bridge's figures looked better than they were.

1. *It made the honest side's moves.* `self_play` first answered every due node under a lie, the true ones
   included. With 199 seats against one it nearly always got there first, and the honest validator made 1,005 moves
   of its 70,960. Now only `copy` does that.
2. *Its lies held one another back.* While the honest validator was away, lies that shared a path rivaled one
   another and stopped, and none gained a tick. Now the lie that goes wrong first runs ahead, and the rest wait.
3. *It moved only on nodes that it could see.* A validator that answers in advance then beat any late lie
   within three blocks, before a single proof. But a liar can send in advance too. So, once it had no tick to spare,
   ours sent the heights below on a guess, and we answered by having the validator go further ahead
   ([advance.md](old/advance.md)). Blocks beyond the window, of which 2 is the floor, and in brackets the best lie's
   total, in one drill each on a busy machine (2^32 leaves, a window of 100, 300 ms blocks):

   | attack | guessing 5 heights, against 2 in advance | guessing its whole path, against up to 8 |
   |---|---|---|
   | 1 lie, `last_block` | 10 (8) | 5 (3) |
   | 300 lies, `last_block` | 16 (4) | 15 (4) |
   | 20 lies, `last_moment` | 16 (14) | 2 or 3 (0), in four drills |

   Against the 20 lies, the validator made the last move in a block on every path, and won before any proof. A liar
   who spread its guesses over more keys might do better; we did not try.

   Its first guesses failed for a dull reason: a refusal arrived just after the block that caused it, and the
   move was not sent again until the block after that, by when the truth had won.

   The guessing went when the answers in advance did ([worst-attack.md](worst-attack.md)).

**Limits.** `before_honest` is a race between two machines that hash the same history, which the attacker
sometimes lost; so the drill holds the honest claim for up to two blocks, counts them as imposed, and says if
that was not enough. A late lie that misses one block has lost, so on a starved machine such attacks end early.
Nothing here shows that no better attack exists; the bounds rest on the argument and the simulator.

**Envelopes cost more than moves.** With `illegal`, each of 199 members sent three more envelopes in every
block. On two cores with 300 ms blocks, half of the drill's time went into HTTP calls, the attack fell behind,
and the true claim was confirmed before any proof, so a fault on `step_proof` never fired. A group's illegal
twins now share three envelopes. The same scenario (3,183 claims, every tactic) then passed six runs of six,
and `lag_p99_ms` fell from 82 to between 10 and 15.
