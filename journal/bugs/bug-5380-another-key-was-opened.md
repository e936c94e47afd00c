# Bug 5380: loading a key opened another one

**Who found it.** A model's test of the wallet page, in two tabs.

**How it showed.** One tab made a new key. The other loaded a file, and showed the first tab's empty wallet with no message.

**The cause.** The welcome screen never replaces a stored key, which is right. It then opened whatever was stored.

**The fix.** It opens only the key that was chosen, and otherwise says that another tab has stored one.

**Test.** `TestTheWalletOpensNoOtherKeyThanWasChosen`.

**What it cost.** Nothing.
