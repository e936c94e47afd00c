# Bug 5361: a validator said "ready" while a replaced key held its seat

**Who found it.** A model's test of the runbook saw it once. After a recovery that lost a rekey, both validators went back to the old key, and the runbook's check passed.

**The cause.** Readiness did not ask which key it played with. That key may have been replaced because it was stolen.

**The fix.** It goes on playing, but is not ready while its key is in neither of its two files. That also warns an operator whose key in force would be lost at the next restart.

**The test.** `TestAnAdmissionOfAnOldKeyTakesNoOtherAway` checks the fact that readiness reads. The whole recovery was not played again.

**What it cost.** It caused [bug 5422](bug-5422-the-last-handshake-named-the-key.md).
