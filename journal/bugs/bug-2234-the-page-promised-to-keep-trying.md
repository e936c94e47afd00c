# Bug 2234: the page said that it would keep trying a payment, and gave up

**Found by** the tester of the pages' fixes.

**How it showed.** In crowded blocks the page said of a payment that it "keeps trying while it is open". The payment ended at its first expiry (`crowded-page-gives-up.sh`).

**Cause.** The sentence was shown for every kind of move, and only withdrawals are renewed.

**Fix.** Of other moves the page says that it tries until the order expires. We did not renew them too, since each renewal is a signature that the user did not press for.

**Test.** One in `sdk/test/wallet.test.js` failed before. The script waits for the false sentence, so it now stops in its set-up.
