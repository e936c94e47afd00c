# Bug 5443: `--signer-command=''` did not override the variable

**Found by** a model's test on real processes.

**How it showed.** With `KESTREL_SIGNER_COMMAND` exported, `deposit` and `withdraw` refused a secret key in spite of the empty flag, unless they had `--to`. Release 727021fe took it.

**Cause.** They read the key file a second time for its address. Since [bug 5030](bug-5030-a-public-key-was-read-as-a-secret.md) that reading looks at the variable, and knows of no flag.

**Fix.** They, and `asset mint`, take the address of the key that signs.

**Test.** `TestAnEmptyFlagOverridesTheSignerInTheEnvironment`, in cmd/kestrel.

**Cost.** None.
