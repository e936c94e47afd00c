# Bug 2141: commands at once shared one refill

**Found by** a reading of the known issues, as a part of bug 2080. Bug 1121 had left it.

**How it showed.** Of four transfers at once with `--fee-from-kestrel`, each to a new address, some failed.

**Cause.** Each waited for the same refill, which paid for one.

**Fix.** Commands that share a directory of orders take turns, under `fees.lock`, from planning the refill until the move is saved. One that is still refused as `no_funds` refills and sends again, up to 32 times.
Retrying alone would not do: enough commands could spend the last cent, which the next refill needs.

**Cost.** Such commands save one move in a block, and one that is paused holds up the others.

**On many machines** commands could still spend that cent together. No client can prevent that, since each sees a balance that is enough. So the command signs the condition `leavesFee`, and the ledger refuses a move that would leave less than one fee.
To have each command make a refill of its own would have needed no condition, but each would then wait for an epoch and pay two fees.

Blocks hold no conditions, so replays are unchanged. Older replicas cannot read this one, so the command sets it only from `rules` 4 on, which a stored chain gets by an amendment. It takes the last bit of the byte of options.

**Tests.** `TestCommandsAtOnceEachGetTheirFeeFromKestrel` and `TestCommandsOnManyMachinesLeaveTheFeeOfTheNextRefill` failed before. `TestAMoveCanAskToLeaveOneMoreFee` has the rule.

**The libraries** leave the sending to their caller, who sets the condition. TypeScript could not, and dropped it from a stored order. The shared vectors now have it, and failed before.
