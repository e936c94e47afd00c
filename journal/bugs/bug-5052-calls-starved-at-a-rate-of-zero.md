# Bug 5052: calls starved at a rate of zero

**How it showed.** In a model's test one caller took each block's fuel for a tip of a cent. Another's call waited until it expired, while `call_unit` was 0 and no limit was named.

**The cause.** Only waiting calls set the rate, and only once they held two blocks' fuel.

**The fix.** Whenever a call is left waiting for steps, the rate [beats the cheapest quarter](../a-blocks-budget.md#prices) of the fuel that recent blocks took, and is at least 1. So `fuel` is named, and a command keeps trying.

**The tests.** `TestACallAtTheRateGetsPastOneThatTakesEachBlocksFuel` and `TestOneSmallCallDoesNotSetThePriceOfFuel` failed before.

**The cost.** While one large call waits for its steps to be released, others tip a cent for each unit.
