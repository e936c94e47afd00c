# Bug 5033: a secret key was sent in place of an id

**Who found it.** A model's test of the wallet page. A model's reading found the other places.

**How it showed.** The wallet's key, pasted as an application's id, went to a watcher within a second, with no click.

**The cause.** A key and an id are both 64 digits, and bug 3014 was mended for tags alone. The explorer's search and its epochs, the wallet's `?asset=`, every id that a command takes, and a call's data had no check.

**The fix.**

| where | what is held back |
|---|---|
| The wallet's tag and application | Any text with 16 digits in a row of its own key, however it is spaced, quoted or cut. It asks about the key of any other account, which it learns by looking up the address. |
| The explorer | The same, and any 32 digits that are not a whole id. What is typed gets into the page's address only after the check. |
| `?asset=`, and TypeScript's `asset` | An id is looked for in the whole list, and is not sent. |
| The commands | Any argument, or variable of a flag, that has the digits of the key file. One check serves them all. |
| Go's `Order.Sign`; TypeScript's `prepare`, `sign`, `dryRun` and `quote` | The signer's key as a tag, an application, an asset or data. |

Refusing every id that has an account was weighed. Anyone could then hide a move or an application for $1, so the user can overrule that question.

**What is left.** A browser sends `?asset=` to the node before any script runs. A client's query that is given no signer or sender, such as a move by its id, has nothing to compare. Nor can the pages know a key that has no account and is not stored there. A command whose key comes through a pipe is checked only when it signs. TypeScript finds a key's bytes in data only at a multiple of 32 bytes.

**Tests.** `TestTheWalletSendsNoKeyThatIsPastedInAField`, `TestTheExplorerSendsNoKeyThatIsSearchedFor`, `TestNoCommandSendsTheSecretKeyAsAnId`, `TestNoMoveIsSignedThatHoldsItsSecretKey`, and one in `sdk/test/arguments.test.js`.

**What it cost.** One more query for each new id on either page. TypeScript derives an address for each field of 64 digits, and remembers the last, so a payout derives one for its asset.
