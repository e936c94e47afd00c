# The checker, and a validator that rebuilds many epochs

**How it showed.** The first full-size `ambush` kept every limit, but failed the checker's `slow_move`. The wiped validator was started again at block 510, with 16 epochs pending. Moves in epoch 12 had been due since block 410, and came in block 514.

**The cause was in the checker.** It took a validator for recovered at its first move, which is right when one epoch is pending. With many, the validator rebuilds the oldest first and plays there at once, since that game's clock has run longest. It was back in all of them after 10 blocks, or 21 s, within the budget for absence.

| option | verdict |
|---|---|
| Make no move until every epoch is rebuilt | Rejected. It would pass the rule, and give the oldest lie more ticks. |
| Excuse everything until the newest epoch has a move | Rejected. It would hide a slow move in an epoch that is already rebuilt. |
| Excuse an epoch until the validator has moved in it, or in a later one | Chosen. |

The excuse covers only epochs that had closed before the first move. It ends once the absence, counted from the fault's start, has used the whole budget. The drill was not played again for this: the same record was judged again, and passed.
