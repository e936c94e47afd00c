# Bug 2641: a withdrawal's stage went back from disputed to claimed

**Found by** the tester who kept the record, with `stage-goes-back.py`.

**How it showed.** A liar built on its own false claims while the honest validator was briefly down.

**Cause.** A later epoch has a game for each claim about the one before. Its stage was that of the first game with a claim, and which game that is can change. If all such games were dropped, it went back to saved.

**Fix.** The stage rests on two counts that never fall. An epoch is claimed once it has had any claim. It is disputed once it is the oldest pending one and its game has rivals.
Calling it disputed at its second claim in any game would not go back either, but would say so of epochs that are then confirmed with one claim.

**Cost.** A later epoch with rivals is called claimed until those before it are confirmed. Its `why` tells of the rivals at once.

**Test.** `TestAStageDoesNotGoBackWhenTheTrueGameBegins` failed before. The script's liar is random: it showed in 1 of 4 runs before, and in none of 3 after.

The same tester saw that the protocol's table gave the default `rules` as 2. It is 4, and no other page was found to be wrong.
