# Bug 842: a row and a named withdrawal did not know of each other

**Seen.** A row is the payment that `kestrel withdraw --reference` would make. Yet once the ledger had forgotten it, each command paid again what the other had paid on the same machine.
A payout also repeated at once a named withdrawal that an earlier release had made, since the ledger has no reference for that.

**Cause.** The two commands keep different files beside the key, and each read only its own.

**Fix.** Each reads both, and counts the other's as an earlier try, so the ledger checks the distance too. One store for both would be simpler, but a synced file for each of 50,000 rows is too slow, and stored orders must still be read.

**What is left.** A payout looks for an earlier release's orders only in its own directory, and not in those that the notes in the user's home lead to.

**Tests.** `TestAMachineThatKnewOfARowDoesNotPayItOnceItIsForgotten` paid twice in both directions before, and so did `TestAPayoutDoesNotRepeatWhatAnEarlierReleasePaid`.
