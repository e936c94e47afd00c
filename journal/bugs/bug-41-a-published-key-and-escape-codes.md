# Bug 41: `init` published a key, and `kestrel game` printed a stranger's escape codes

**How it showed.** An operator gave `kestrel init` one file that held both a certificate and its private key. The key was then in `tls.crt` and in `ca.pem`, which anyone may read and every user is given.
And a watcher's reason for not being ready reached the terminal of `kestrel game` as it was sent, escape codes and all.

**The cause.** Both passed on bytes that they had not looked at.

**The fix.** `init` keeps only the certificates of a chain or an authority. The client makes each text of a watcher's status one plain line, so no caller has to remember to.

**The tests.** `TestAKeyThatSharesAFileWithItsCertificateIsNotPublished` and `TestNoWatcherWritesEscapeCodesThroughKestrelGame`.

**What it cost.** Comments in such a file are not copied. A key that an older `init` has published must be replaced.

**The attack on the fix.** It held with the real commands. `init` was given six files that mixed a key with its certificate, in either order, with CRLF, with the key as text, and with an end line missing, and an authority's file with its key. No key was left readable.
Nine commands were run against a false watcher and provider, which put escape codes and line breaks into statuses, verdicts, quotes, errors and HTTP's status line. None reached the output.
