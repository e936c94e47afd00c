# Bug 24: a stored payment lost its limit on an account's price

**How it showed.** A payment that allowed 1 cent was stored and read back, and then paid $1 to open an account.

**The cause.** The JSON held only what the id covers. TypeScript also took a limit of 0 for none, and the page stored no limit, so each try took the price of its day.

**The fix.** Both clients store the limit, and the page stores that of the price which it showed. A limit of 0 that TypeScript wrote stays 0 in Go, as `Order.NoAccountFee`. A command that is run again still signs with the limit that it is given then.

**The test.** `TestAStoredPaymentKeepsItsLimitOnAnAccountsPrice`, `TestAStoredLimitOfNothingStaysSo` and `sdk/test/promises.test.js`.

**What it cost.** An order with a limit is of format 2, which older releases refuse. All others are still of format 1.

**What failed.** Adding the field to format 1 would let an older release drop it without a word.

**The attack on the fix.** Only read, for a limit of 0 in each client and in the command, and for an order that passes between the clients. Nothing was found.
On real processes, a payment with too low a limit was killed at random moments and run again, ten times each with 1 cent and 50 cents. It kept one order, and was refused at the end of each ten. The command takes no limit of 0. The clients were not run.
