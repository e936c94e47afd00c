# Bug 2236: a payout paid an earlier release's replacement again

**Found by** the tester of the commands' fixes.

**How it showed.** `3fddd8af` replaced a rejected payment. Two machines found the replacement, and kept their files. Once the rejected try was forgotten, each paid the row again (`old-replacement-paid-twice.sh`).

**Cause.** A name finds such a replacement only through the rejected try, but the files were dated by the replacement. So they looked young enough for "not found" to mean "not paid".

**Fix.** A payout dates a row that it finds by the move through which the name found it (`PayoutResult.NamedAt`). An order's file whose reference is not one of the name's stops the row with exit 3, as one with no reference does.

**Test.** `TestAMachineThatFoundAnEarlierReleasesReplacementDoesNotPayItAgain` failed before, for both machines.
