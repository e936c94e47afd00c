# A provider goes by the worst pending game

**The problem.** A provider stopped buying when a lie ran too long in the oldest epoch's game. With a game for each pending epoch, all timers run at once. A lie in the second epoch has had 270 of its 300 ticks when that epoch becomes the oldest, and a quote lasts 39 blocks.
It also forgot what it knew at each confirmation. The new oldest epoch then looked as if nobody had claimed it for 270 blocks, so it refused quotes until its next look.

| option | verdict |
|---|---|
| Tally every game | Rejected. Nobody honest plays below a false parent, so a lie there always leads, and one bond would stop every provider. |
| One call for each pending epoch | Rejected. That is 19 calls a block, at different heights. |
| One call with all the true ends, which the replica follows down the tree | Chosen. |

Where two claims have the true end, the replica follows the one with the higher total. The other is a rival in its own game, so no quote outlasts the first block in which that game can be decided.
`Game.epoch` is now the epoch's number. It had been the game's id, which differs once a liar has claimed first.
