# Bug 167: the example exchange miscounted when an address changed hands

**How it showed.** A tester of the clients saw it once, on real processes. When a customer was given another address, an earlier deposit to it was skipped. When an address was given to a new customer, its deposits were credited a second time.

**The cause.** The books kept a cursor for each customer, and not the address that it came from.

**The fix.** They keep the address too. A request that changes a customer's address, or names another's, is refused and logged in each round.

**The test.** `TestACustomerAndAnAddressKeepToEachOther` fails without the check.

**What it cost.** The books have one more field, which older ones fill from the next requests. A customer who needs a new address must be entered under a new name.
