# Bug 25: safe-to-stop agreed to stop the only replica that joined the others

**How it showed.** Two pairs of replicas reached only the leader. All four served, so the leader was "safe to stop", and stopping it halted the ledger.

**The cause.** Serving shows only that a replica reaches the leader.

**The fix.** Each replica lists the peers to which either of its streams is down (`unreached`). The command agrees only if all those on which it counts reach each other. `--despite` does without one end of a bad link.

**The tests.** `TestTheOnlyReplicaThatReachesTheOthersIsNotSafeToStop`, and three cases in `TestWhenAReplicaIsSafeToStop`.

**What it cost.** One field in the API. One bad link now refuses a stop that the ledger would survive, as one dead replica always has. A link counts as sound until its stream has timed out.

**The attack on the fix.** On real processes, the packets between two pairs of followers were dropped in silence: first on all their connections, and then only on those that one pair dials. Each time the command refused within 2 s of the cut, and agreed again once it was mended.
