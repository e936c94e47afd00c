# Bug 1120: the explorer knew only the oldest game

On a continuous chain, the game page and `kestrel game` replayed `Outcome.Game` into whichever epoch was asked for. That is the oldest game's, so a later epoch got another's claims.
They took the epoch for the game's id, used a start of zero for a pending epoch, and never saw an agreement, so an agreed game replayed for ever. An epoch that the replica did not know made the command panic.

| option | verdict |
|---|---|
| The replica names the game in `Epoch` | The ledger drops a confirmed epoch's serials, so that needs new stored data. |
| Mirror the whole tree | It must start from a block with nothing pending, which beside a holdout may be days back. |
| Replay from the close of the epoch before | Chosen. That epoch's claims, in order, give every id and start. It costs at most one spacing more. |

The mirror keeps each game that has a claim, and drops those whose parent loses. Until then it shows the one with the most claims, and says that its parent is not confirmed. That may be a game on a false parent.
The live epoch, which `kestrel game` shows by default, is now the oldest pending one.

We read the page in Chromium and the command on a devnet: with every seat agreeing, with a validator paused, and with three liars who built on their lies. `TestAGameOnAPendingEpochIsFollowedToItsAgreement` covers it.

**A changed test.** The fake ledger of `TestOldGamesNeverPushOutTheLiveOne` now says that 8 epochs are confirmed. It said none, which no hourly chain with 9 closed could. Its assertions are the same.
