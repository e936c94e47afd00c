# Bug 2237: a command that waited through a restore called its lost move saved

**Found by** the tester of the commands' fixes.

**How it showed.** `withdraw --wait` said that "the move is saved and goes on", and `payout --wait` wrote `saved`, though both ended because of a restore (`wait-across-restore.sh`).

**Cause.** Both took any error while waiting to leave the move as it was.

**Fix.** After `ErrRestored` the command says that the move may be lost, and a payout's saved rows become `unknown`. `AwaitWithdrawal` gives that error too if a withdrawal that it has seen is gone.

**Test.** `TestACommandThatWaitsThroughARestoreDoesNotCallItsLostMoveSaved` failed before.
