# Bug 446: two references that were not UTF-8 counted as one

**How it showed.** A tester of the clients found it, on real processes. Two references in Latin-1 differed in one accented letter. The second payment was reported as already made.

**The cause.** The parser of flags turns each byte that is not UTF-8 into U+FFFD.

**The fix** (`cmd/kestrel/wallet.go`). A reference with that character is refused. To read the bytes as they were given would have renamed such references, so that a retry after an upgrade paid again.

**The test** is `TestAReferenceThatIsNotUTF8IsRefused`.

**What it cost.** A script in another encoding must convert its references. That makes them new ones, so first finish any payment that may be tried again.
