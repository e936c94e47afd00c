# Bug 2160: no drill tried an illegal move on a continuous chain

**Found by** the review of the tests.

**Seen.** Continuous drills refused `illegal`, `double_bond` and `forged_payout`, and `kestrel attack` took them there and sent nothing.

**Cause.** The tricks named a game by its epoch, and a few are legal when many epochs are pending, so all were switched off. The attacker also dropped the orders that follow a true claim's win, which are the late moves and the forged pages.

**Fix.** The tricks name their game by its id, and those orders are sent. Only two stay off: a move in the next epoch's game, and taking back a true claim's bond.

**What is left.** Continuous drills still refuse sybils and the flood `copies`. A seat's late move at the public port is refused as `wrong_port`, like its other moves there, so the report does not count those apart.

**Test.** `TestAContinuousChainRefusesEveryTrick` plays `scenarios/illegal.toml` on a simulated cluster, and wants each kind of refusal. Its first form wanted `late`, which that port never says to a seat. Tracing that failure showed the dropped orders, and it now wants `bad_proof`, which only they bring.
The scenario also passed once on real processes, with 90 refusals of eight kinds.
