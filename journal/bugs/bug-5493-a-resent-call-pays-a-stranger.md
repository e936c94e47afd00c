# Bug 5493: after a restore, a call that names an account by its index pays a stranger (open)

**Found by** a model's reading, and then shown on a real chain.

**How it shows.** A call pays $5 to the account whose index is in its data. A restore loses the call and that account, and the next new account gets the index. The same named command then pays that one.

**The cause.** Indexes are given out in order, so a restore gives some out again. No client can tell which bytes of a call's data are an index.

**The fix to try.** Have a command ask before it sends again a call with data whose first try a restore has lost. An application avoids the bug by paying only its call's `payee`, which is named by its key.

**The marked test** is `TestACallThatIsSentAgainAfterARestorePaysNoStranger`.
