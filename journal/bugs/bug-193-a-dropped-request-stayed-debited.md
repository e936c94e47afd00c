# Bug 193: the example exchange kept the debit of a dropped request

**How it showed.** On real processes, in the attack on [bug 17](bug-17-exchange-refund.md). The front end dropped requests whose orders waited. At the end the customers were debited $10.06, and $6.56 had been paid.

**The cause.** The exchange followed only the orders whose requests were still listed. The others were never sent again, and never seen to expire.

**The fix.** It follows every open order in its books, until that is paid or given back.

**The test.** `TestAnOrderIsFollowedThoughItsRequestIsGone` checks the new decision. The run on real processes was repeated, and the debits then equalled the payments.

**What it cost.** Dropping a request does not cancel its order, just as amending one does not change it. An order in older books, which name no debtor, is followed only while its request is listed.

**The attack on the fix.** A debtor and an order are saved and deleted together, so a dropped request can lead to no new order.
On real processes, for 35 s, requests were dropped, put back and amended, while the exchange was killed 59 times and 116 orders expired. The debits then equalled the payments, and no order was open.
