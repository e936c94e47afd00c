# Bug 2141: commands at once shared one refill

**Found by** a reading of the known issues, as a part of bug 2080. Bug 1121 had left it.

**How it showed.** Of four transfers at once with `--fee-from-kestrel`, each to a new address, some failed.

**Cause.** Each waited for the same refill, which paid for one.

**Fix.** Commands that share a directory of orders take turns, under `fees.lock`, from planning the refill until the move is saved. One that is still refused as `no_funds` refills and sends again, up to 32 times.
Retrying alone would not do: enough commands could spend the last cent, which the next refill needs.

**Cost.** Such commands save one move in a block, and one that is paused holds up the others.

**What is left.** Commands on many machines can still spend that cent together. They then say to wait for the next free withdrawal. A program that calls `CoverFees` calls it again after `no_funds`.

**Test.** `TestCommandsAtOnceEachGetTheirFeeFromKestrel` failed before.
