# Bug 420: a wait of the outside check gave up early

**How it showed.** A tester of the ledger found it. Two of three runs on crowded cores ended after 10 and 32 s of a wait that allows 90. The games that were cut short then showed as broken promises.

**The cause** was in the check. Its wait asked once more after a success, and took that answer as final. `safe-to-stop` may agree, and a moment later truly refuse.

**The fix.** It still wants two successes in a row, but goes on waiting until its limit, which is unchanged.

**The test,** `TestAWaitGoesOnAfterALapse`, failed before the fix.

**What failed.** The first fix returned only the truth of the answer, which one caller reads. The tester who checked it saw that.

**What it cost.** Nothing in the system.
