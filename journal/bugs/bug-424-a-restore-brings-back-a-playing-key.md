# Bug 424: the runbook did not say that a restore brings back a playing key

**How it showed.** One tester of the operator's tools suspected it, and another showed it on real processes. A playing key was replaced after the last backup, and then every disk was lost. The restored ledger knew only the old key, so the validator was shut out, and said so.
Its owner did nothing for a whole window, and a lie won.

**The cause.** A restore loses all that came after its backup, and the promises do not cover the loss of every disk. But the runbook said that validators need nothing afterwards.

**The fix** is to the runbook alone, and so has no test. It has the owners at hand before a loss is accepted, to send such moves again, and has a backup follow each new playing key.

**Why the system is unchanged.** No replica has any trace of the lost move. The validator could send it again only if it held the owner's key, which [is kept from it](../owner.md) so that its thief cannot take the stake.
