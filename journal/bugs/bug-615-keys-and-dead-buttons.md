# Bug 615: the wallet took an id for a key, and its button was dead for no stated reason

- **Any 64 digits were a key,** even a public id. Stored key files are bare digits, so the form cannot tell. To ask the ledger whether they are a move's id would send it a secret.
  The page now refuses the chain's id and the play money's key. It asks whether the address has an account, and if not, it warns and waits for a yes.
  At first an id still passed if someone had opened an account for it, which costs a dollar and is just what a thief would do. Now an account vouches only for a key's file. Pasted digits always get the question, with their address.
  A file that holds a public id still loads. Only a new form of key file could tell, and the stored ones must go on working.
- **"Save a copy" dropped its warning though the download was cancelled.** A page is not told. Only Chromium has a file picker that tells, so the warning now stays until the user has had the page read the file back.
- **"1,000", "10,50" and a short address got no reason while the field had the focus.** The reason now comes at once, and is red only when more typing cannot mend it.
  An overdraft under Fast is named from the balance, without waiting for a quote. One list gives both whether the button is dead and the line that says why, so they cannot differ.
- **On a phone the notice of a silent ledger was off screen.** It now stays in sight, and the form promises no time meanwhile.

**The tests.** `TestTheWalletTakesNoIdForAKeyAndChecksTheCopy` and `TestTheWalletSaysWhyItsButtonIsDead` failed on `1bacc1fe`. `TestTheWalletAsksBeforeItTakesPastedDigitsThatHaveAnAccount` failed after the first fix.
