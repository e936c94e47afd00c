# Bug 5031: `app build -o` overwrote a secret key

**Found by** a model's test on real processes.

**How it showed.** The shell completed `-o` to the key file, which was lost. The command exited 0.

**Cause.** Only `payout` and `receipt` asked whether their output was a key. Those two would still overwrite a stored order, or a payout's record.

**Fix.** `client.CheckOutput` refuses a secret key, an input, the authority's record, and the command's own names in a directory of orders. It is asked for a build's two outputs, receipts, results, proposals and their drafts, the list of witnesses,
the files of `init` and `join`, a validator's report of a crash, a drill's report and logs, and the examples' books. The other files are only ever created, or are in a directory that the program owns.

**Tests.** Those in cmd/kestrel/output_test.go. One fails for any function of the commands or the examples that replaces a file and does not ask.

**Cost.** An output that exists and cannot be read is refused, since it may be a key.
