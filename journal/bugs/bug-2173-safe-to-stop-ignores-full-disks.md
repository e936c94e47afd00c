# Bug 2173: `safe-to-stop` approves a stop that leaves no majority with room

**Found by** the tester of the operator's tools, with `safe-to-stop-full-disks.sh`.

**How it showed.** Two replicas were into their reserve, which refuses nobody. The command approved stopping a third, and withdrawals were then refused.

**Cause.** A replica's answer said only whether the majority was refusing. As in [bug 2054](bug-2054-safe-to-stop-ignores-ticks.md), a fact about the whole ledger cannot say what happens when one replica goes.

**Fix.** Each replica says whether its own disk is nearly full. It is then unsound, unless the one to be stopped is as full. The first fix knew only one level, and its tester ended the free withdrawals by stopping a short replica beside two full ones.

**Cost.** With one full disk, other stops need `--despite`.

**Test.** `TestWhenAReplicaIsSafeToStop`.
