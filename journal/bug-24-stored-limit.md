# Bug 24: a stored payment lost its limit on an account's price

**How it showed.** A payment that allowed 1 cent was stored and read back, and then paid $1 to open an account.

**The cause.** The JSON held only what the id covers. TypeScript also took a limit of 0 for none, and the page stored no limit, so each try took the price of its day.

**The fix.** Both clients store the limit, and the page stores that of the price which it showed. A limit of 0 that TypeScript wrote stays 0 in Go, as `Order.NoAccountFee`. A command that is run again still signs with the limit that it is given then.

**The test.** `TestAStoredPaymentKeepsItsLimitOnAnAccountsPrice`, `TestAStoredLimitOfNothingStaysSo` and `sdk/test/promises.test.js`.

**What it cost.** An order with a limit is of format 2, which older releases refuse. All others are still of format 1.

**What failed.** Adding the field to format 1 would let an older release drop it without a word.

**The attack on the fix.** Only read, for a limit of 0 in each client and in the command, and for an order that passes between the clients. Nothing was found.
