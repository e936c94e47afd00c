# Bug 426: a chain could have rounds that were shorter than the promised round trip

**How it showed.** A tester of the game found it, on real processes. With blocks of 25 ms, `split_levels = 1`, a window of 150 and a validator 90 ms away and back, a lie won three times in three, with no fault. With no delay it lost.
With those blocks and the reference's window and splits, the lie gained up to 19 ticks, and lost. The reference's blocks are eighty times as long.

**The cause.** A round is three quarters of a block, and at least 24 ms. The promises assume a round trip of 100 ms and 100 Mbit/s whatever the block time, and nothing refused a chain that was too quick for those.

**The fix.** `seatwire.CheckTiming` wants blocks of 2 s or more, since a lane takes that validator 1.7 s. It also wants a window that allows two ticks for each move, whatever `ticks_per_move` says. That hole was found by reading.

- `kestrel init` founds no chain that fails it, if a replica has an address of the Internet or a name with a dot, unless it is given `--unsafe-timing`. On other addresses it says that the chain is only for a trial.
- A replica of such a chain does not start with a seats' port that other machines can reach, unless `without` lists `timing`. That covers chains which were founded earlier. If it does list it, `DefenceOff` fires.
- `kestrel params` says that its argument does not hold.

**The tests.** `TestAChainThatIsTooQuickForADistantValidatorTakesTheOperatorsWord` runs the real commands. It was not run on the old code, which has no such flag.
`TestOnlyARoundThatIsLongEnoughForALanePassesTheCheckOfTiming` has the rule.

**What it cost.** No real chain has blocks of under 2 s, though one with small lanes might be safe with less.

**What is open.** Rounds are as they were, so a lie can still beat a distant validator in a drill, a devnet or a trial. The tester's case is one, since its validator reached loopback through a proxy.
So is a real ledger behind a proxy or a NAT, whose operator ignores the warning and the alert. `TestNoRoundIsShorterThanThePromisedRoundTrip` is still marked as expected to fail.

**What was tried.** At first `kestrel init` refused a quick chain on any address. That also refused every existing script that founds one, among them the outside check and the reproductions of other bugs.

We raised the least round to 150 ms. A run on crowded cores showed nothing either way, but it cannot be enough: a lane needs seven trips.
A floor that is enough is the reference's whole round. Any silent seat would then hold a quick chain to one tick in 1.5 s, so its quick blocks would bring no quicker withdrawal, and the drills would take up to thirty times as long.

**Later: the guess went.** [A trial is now declared in its genesis](../declared-trials.md), and `kestrel init` founds no other chain with such blocks, on any address. A round that is shorter than the round trip cannot
hear anyone, so what is left is a limit of trials. The marked test became `TestOnlyADeclaredTrialHasRoundsShorterThanThePromisedRoundTrip`.
