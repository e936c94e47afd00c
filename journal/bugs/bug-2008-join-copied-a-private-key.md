# Bug 2008: `join watcher --ca` copied a private key

**Found by** the tester of the operator's tools, with `join-copies-a-key.sh`.

**Seen.** A file with a certificate and its key became `ca.pem`, which everyone can read.

**Cause.** `join` copied the file whole. Only `init` kept just the certificates.

**Fix.** Both use `certificatesIn`. It costs nothing.

**Test.** `TestJoinWritesNoKeyAndNoDeadAddresses`.
