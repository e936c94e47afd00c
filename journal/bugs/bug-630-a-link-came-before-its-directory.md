# Bug 630: a link to the orders came before their directory

**How it showed.** In the outside check, the caller who pays through links to his key made no payment at all. Every try said that the key's orders had gone. No money moved.

**The cause.** The first command under a link puts a link to its orders beside the key's real file, and then made the directory. It was killed between the two.
A link that leads nowhere is taken for lost orders, and refuses every name of the key until someone deletes it. `1bacc1fe` has the same code.

**The fix.** The directory is made first. Two links that begin at once may then each keep their own, which costs nothing now that [the ledger knows each payment](../payment-names.md).

**The test** is `TestAFirstCommandThatCannotMakeItsDirectoryLeavesNoLinkToIt`. It cannot kill a command between two system calls, so it makes the directory fail.
