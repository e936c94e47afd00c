# Bug 5500: `unbond` named the old rule for a hand-over

**Who found it.** A model's reading of a test that had gone stale.

**How it showed.** `kestrel unbond` told an owner to keep the validator running until the successor's bucket is full, and the help of `safe-to-stop` said that it waits for that. The command agrees sooner, once the successor has voted and is connected, so the two seemed to disagree.

**The cause.** [The rule](../../docs/runbook/leave.md#hand-over-to-another-seat) changed when withdrawals came to wait for every awaited seat, and these two sentences did not. The only test that reads the warning needs a browser and a real clock, and `.ci/run` leaves it out.

**The fix.** Both name today's rule. A search of the commands and the docs for a full bucket found no other such sentence.

**The test.** `TestALateSeatIsShownEverywhereAndHandsOverWhenItIsBack` wants the new warning, and then the approval that it describes. It was not run against the old words, which it had demanded until now.

**What it cost.** Nothing.
