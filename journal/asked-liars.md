# Liars, censors and a checker for a port that asks

A seat can no longer send a move. It backs nodes, and the leader asks for what is due under them, once a round.
Every scenario had to keep its meaning, and several depend on a lie that moves in one exact block.

## How a liar says what it wants

| option | why not, or why |
|---|---|
| Back each lie's root, and pass what is unwanted. | A lie's left halves are true, and other lies rival them. A turn starts with credit for seven splits and a pass earns none back, so a few unwanted questions end it. |
| Keep a standing backing of the nodes that will fall due. | That is exact for one path. Which nodes of a nest fall due depends on what the other claims do in the same block, and a timed move would have to be foreseen a block ahead. |
| **Work the moves out, back exactly their nodes, and back nothing once the turn has begun.** | The next turn then waits for the liar, who chooses after each block as it always did. The campaigns did not change. |

That takes two backings a block, and with blocks of 100 ms there may be only one head. So a head now gives back two.

It made poor copiers, though. The honest seat's backing stands, so it is asked first: in the first epoch of `relay` it made 149 moves, where
at the old port the copiers had left it 30. So a copying group now has a few members carry its lies, and the rest back the true claim.

One trick is gone, because the ledger no longer allows it. A late lie could send a chain of splits for one block, each due only after the one
before. A turn asks only what was due after the last block. The simulator's attackers can still do it, so its searches err on the safe side.

## How a censor holds a move

My first plan held each answer at the tap until the censor let go. But a seat that is two turns behind is reset, and redialling would have
cost it ticks that no budget had paid for. A censor changes its mind only at a tick, and a new round follows every tick. So the tap just turns the answer
into a pass, and keeps no queue. Taps and proxies hide how the port uses TCP, so a scenario gets them only if it needs them.

## What the checker can still say

The leader now decides which blocks are ticks, so the checker holds it to both halves of that: no third tick without a true move, and no long run without a tick.
The first rule failed the first drill that it saw, wrongly. A liar's split had made a true leaf, with a rival, 22 blocks before the true claim's own splits
reached down to it. A node is due only from then.

There are no offers to show when a restarted validator was ready. So a recovery now ends at the commit of its last move, which is never sooner than before.

The same rule found a fault in the replica, in the sixteenth random scenario. While pages were due, every block was a tick, whether or not its round had ended. On a busy machine a round
then lasted two ticks, and a censor who paid for five kept the pages out of eight. Now a tick means the same until the epoch is paid.
