# Bug 760: a guest that skipped one deposit's record had the next both credited and refunded

**How it showed.** A swap in C declared contract 1, rejected deposits under $1, and moved on to the next record only when it wrote one. `kestrel init` took it.
On real processes a user deposited a cent and then $900. The $900 was written as "accepted" in the cent's place, and its own place stayed empty. The user ended with $900 in Kestrel and $900 refunded, and could have gone on until the escrow was empty.
The watcher's alarm cannot stop that.

**The cause.** The [rule](../refunds.md) finds a deposit's record by counting, so a guest that loses count makes money. The trial gave only ordinary deposits, which no guest rejects.

**The fix.** The trial now runs five more epochs for such a guest. Each has an unusual message and then an ordinary deposit: a cent, 2^56 cents, the last account, a transfer and a call.
The guest may answer as it likes, or stop. But each deposit must be credited in full if its record accepts it, and not at all otherwise.

**What is left.** A trial is no proof. A guest that loses count on some other condition, such as a list of banned senders, still passes, and still makes money.
The ledger could limit that: an accepted record whose recipient or amount is not its deposit's shows that the count has slipped, and it could then refund nothing more of that epoch. That would turn made money into money that waits in the escrow.
We did not build it.

- Pages may be proved in any order, so a refund could be paid before the page that shows the slip. An order would have to be forced on them, and the list of deposits would need each recipient.
- One slip would then keep every later refund of the epoch, which belong to other users.
- It closes one way among many. A guest can credit any sum with one store, and the ledger, which executes nothing, cannot know what its author meant.

So it is a limit: a wrong guest can make or lose money. What holds for any guest is that the escrow pays out no more than it has, and that a watcher raises the alarm once Kestrel owes more than that.

**The test.** `TestTheTrialRefusesAGuestThatMishandlesAnUnusualDeposit` has five faulty guests, which all passed before, and two sound ones.
