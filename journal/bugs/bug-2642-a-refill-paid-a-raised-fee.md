# Bug 2642: `--fee-from-kestrel` refilled before it checked for a raised fee

**Found by** the tester of the clients, as a lead.

**How it showed.** The fee rose from 1 cent to $1 during the question. The command withdrew $10.50 from Kestrel, and only then stopped as `fee_raised`.

**Cause.** It compared the fee only after the refill.

**Fix.** It compares before each refill too. Go's `CoverFees`, which may first wait for another refill, makes none if the fee has risen since it was called.

**Cost.** Up to three more calls of `Status`.

**Test.** A new case of `TestWhatChangesDuringAQuestionStopsTheCommand` failed before. On real processes the command now sends nothing. The check in `CoverFees` has no test of its own.
