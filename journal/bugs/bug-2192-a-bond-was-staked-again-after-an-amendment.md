# Bug 2192: a bond was staked again after an amendment

**Found by** the tester who checked the record of clients' requests.

**How it showed.** `kestrel bond` was killed, and run again once an amendment had changed the bond. It took $220,000 in all.

**Cause.** The reference was derived from the bond of the day.

**Fix.** It is derived from what was typed. A stake that was ordered with today's bond typed out, which is also how earlier releases ordered it, still counts as the same payment.
Our first fix looked only one way, and `TestABondOfTheUsualAmountHoldsNoOrderForAnother` caught that.

**What is left.** A stake that an earlier release made is not found if the bond has changed since.

**Test.** `TestABondIsStakedOnceThoughItsAmountChanges` failed before.
