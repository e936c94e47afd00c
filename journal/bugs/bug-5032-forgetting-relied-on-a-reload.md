# Bug 5032: the page erased a key while it said that the key was kept, and still paid

**Who found it.** A model's test of the wallet page, in a browser.

**How it showed.** "Forget it" was pressed while a payment said "Signing…", and the browser's question about leaving was cancelled. The page went on working, paid $25, and said that the key was kept. After the next reload the rest of the money was out of reach.

**The cause.** Forgetting deleted the stored key, and left all else to a reload. The page's own handler let the user cancel that. A slow node, or the browser's Stop button, had the same effect, and so did another tab.

**The fix.** Nothing waits for the reload now. A tab that finds the key gone ends its calls, closes its dialogs, hides the wallet and says so. A move is stored only in a transaction that finds the key, and each signature reads the storage first, so a tab that has not heard yet signs nothing. The page never asks about its own reload.

**Test.** `TestTheWalletPaysNothingOnceItsKeyIsForgotten` stops every reload, and forgets the key in the same tab and in another, before and after the signature.

**What it cost.** One read of the storage for each signature. A move that has reached the ledger may still be made, as the dialog says.
