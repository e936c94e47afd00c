# Bug 2195: a receipt replaced a key

**Found by** the tester who checked the record of clients' requests.

**How it showed.** `kestrel receipt ID --out KEYFILE` replaced the key, and exited 0.

**Cause.** Only `payout` guarded its output, and only against the key in use.

**Fix.** Both call `refuseOverwrite`, which refuses the command's inputs and any file that holds a key.

**Test.** `TestNoOutputReplacesAKey` failed before.
