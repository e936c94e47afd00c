# Bug 2541: a deposit was signed under an alarm that rose during its question

**Found by** the tester of the clients, with `deposit-under-alarm.sh`.

**How it showed.** The escrow ran short while "Sign it?" waited, and $500 went in.

**Cause.** The alarms were asked for only before the question.

**Fix.** They are asked for again after it, and after a refill for fees. Of the other checks before a question, the fee and the price of an account are held to what was shown, and an overdraft moves no money.

**Test.** `TestWhatChangesDuringAQuestionStopsTheCommand`. The script failed before, and passes.
