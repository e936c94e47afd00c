# Bug 2130: one mistyped address stopped the example exchange

**Found by** the tester of the clients, as a lead.

**Seen.** With one bad address in `requests.json`, the exchange ended at each start.

**Cause.** It read the file as a whole, and any error was fatal.

**Fix.** It reads each entry by itself, and logs and leaves out a bad one. If the whole file is unreadable, it still credits by tag and follows its open orders. It costs nothing.

**Test.** `TestOneMistypedAddressHoldsUpNoOtherRequest`.
