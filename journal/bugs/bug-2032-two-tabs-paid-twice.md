# Bug 2032: two tabs of the wallet page paid twice

**Who found it.** The tester of the pages.

**How it showed.** The same payment was reviewed in two tabs, and signed in each. Both were paid, with no question.

**The cause.** The review is drawn once, and storing a move looked only for equal ones that had failed.

**The fix.** A reviewed move carries the entries that the page had when it drew it. The transaction that would store it refuses if an equal move has been sent since. The form also asks for a tick if another tab has made the same move since this one was opened, and a new warning clears an old tick. Drawing the review afresh would still race with the click.

**The cost.** Paying the same on purpose from two tabs takes a tick. An entry gains the field `tab`, which older entries may lack. Two browsers share no storage, and so get no question.

**The tests.** `TestTheWalletAsksBeforeASecondTabPaysTheSame` failed before, with the first payment both under way and done.
