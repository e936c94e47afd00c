# Bug 512: two tabs and a hung provider left the wallet's page dead

**How it showed.** A tester of the clients found it, in Chromium with real processes. Two tabs tried to sell one withdrawal. The first gave up, the user chose the free way, and that was refused. Then the second gave up. From then on the page showed only an error, and hid the button that saves the key.

**The cause.** The second tab wrote "not sold" over an entry that no longer had a price. Drawing that entry threw, and any failure to draw ended the page.

**The fix.** The store drops a refusal of terms that the user has changed since. An entry that is already stored so is drawn. A failure to draw is shown above the wallet, which stays open and goes on sending its orders.

**The tests.** Two in `sdk/test/wallet.test.js`, for the late write and for the stored entry, failed before the fix. The tester's script passes with it. No test makes the drawing fail in another way.

**What it cost.** Nothing.
