# Bug 5445: `key new me.pub` made a key that no command read

**Found by** a model's test on real processes.

**How it showed.** It wrote a secret under that name, and printed an address to send money to. Every other command refused the file until it was renamed.

**Cause.** [Bug 5030's fix](bug-5030-a-public-key-was-read-as-a-secret.md) refused the name only in reading.

**Fix.** `client.WriteKey` refuses it too.

**Test.** `TestNoSecretIsWrittenUnderAPublicKeysName`, in cmd/kestrel.

**Cost.** None.
