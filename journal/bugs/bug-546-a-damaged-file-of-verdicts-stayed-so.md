# Bug 546: a damaged file of verdicts stayed so

**How it showed.** A reader of the code suspected it, and a tester of the clients showed it on real processes. One bit was flipped in an old epoch's file, or the file was cut or deleted.
The watcher then answered `not_found` for verdicts that it had given, and a feed could not pass them. No answer was false. A validator keeps no verdicts, so it is not affected.

**The cause.** Only a gap in the checked epochs made a watcher execute an old one. While `checked-state` was sound there was no gap, so a watcher with an empty disk did better than one with a damaged file.

**The fix** (`provider/mend.go`). A call that finds such a file has the chain executed from the genesis up to the last file, which writes every file on the way again. That epoch's verdicts are `unavailable` meanwhile, all else is served, and the log says why.
A sound file also ends before a message that never was. So the watcher first asks the ledger how many the epoch had, and a stranger cannot start the work by asking about another.

**The test.** The three cases of `TestAWatcherWorksOutAgainTheVerdictsOfAFileThatIsDamaged` that want a verdict failed before. The others cover pruned blocks and a message that never was. The tester's script now gets the right feed after each kind of damage.

**What failed.** The first fix stopped at the epoch that was asked for. A tester who attacked it deleted 14 files and read a feed, which began 14 replays. `TestOneReplayMendsEveryFileOfVerdicts` failed on that fix.

**What it cost.** One more core and one more state in memory while it lasts, which on an old chain can be hours. A restart begins it again at the next such call. Each call that finds no verdict asks a replica one question more. No format changed.

**Its reach.** Damage is found only when someone asks. A read that fails, as with `EIO`, starts nothing, and the answer stays `unavailable`. If the first block is pruned, or the genesis lacks the accounts, the answer is `not_found` as before, once one try has shown that.
It is so at once in a watcher that has already given up checking the chain from its genesis.
