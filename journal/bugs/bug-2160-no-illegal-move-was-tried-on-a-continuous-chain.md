# Bug 2160: no drill tried an illegal move on a continuous chain

**Found by** the review of the tests.

**Seen.** Continuous drills refused `illegal`, `double_bond` and `forged_payout`, and `kestrel attack` took them there and sent nothing.

**Cause.** The tricks named a game by its epoch, and a few are legal when many epochs are pending, so all were switched off. The attacker also dropped the orders that follow a true claim's win, which are the late moves and the forged pages.

**Fix.** The tricks name their game by its id, and those orders are sent. Only two stay off: a move in the next epoch's game, and taking back a true claim's bond.

**Sybils and copies** were refused there too. The sybils now count their free withdrawals by periods, and stop once the load is answered. The flood takes the true moves of every pending game from the attacker, but copies no pages.
`throng` plays both, and passed on real processes with 81 of 82 blocks full. Its first drafts had a trace of 2^24 steps, on which the pool gives free withdrawals few steps by design, so the wait that we had derived was wrong.

**What is left.** A seat's late move at the public port is refused as `wrong_port`, like its other moves there, so the report does not count those apart.

**Test.** `TestAContinuousChainRefusesEveryTrick` plays `scenarios/illegal.toml` on a simulated cluster, and wants each kind of refusal. Its first form wanted `late`, which that port never says to a seat. Tracing that failure showed the dropped orders, and it now wants `bad_proof`, which only they bring.
The scenario also passed once on real processes, with 90 refusals of eight kinds.
