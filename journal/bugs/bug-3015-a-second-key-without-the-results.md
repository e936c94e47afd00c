# Bug 3015, the rest: a second key paid a file again if its results were gone

**Found by** a model's test. [The first fix](../payout-lists-the-good-cases.md#the-record) made the results stop another key, and left this.

**How it showed.** One key paid a file. With the results deleted, or with another `--out`, a second key paid it again and exited 0.

**Cause.** A reference belongs to one key, and the results were all that two keys shared.

**Fix.** Each key that runs a payout is noted in its user's home. A run looks its rows up under the other keys there, and stops at one that has the same reference, recipient, amount and tag. Their records say which rows to ask about, and guard once the ledger has forgotten.
It looks again after it has stored its own tries, and stops while another key's run that has tried the row is alive. `--ignore-key` is for a key whose equal payments are others.

| option | why not |
|---|---|
| References that are not tied to a sender | A stranger could spend one, and the ledger's rules are frozen. |
| Read each recipient's feed, which would work on any machine | It is at least one call for each recipient, where a lookup takes 64 rows. An exchange's feed has no bound. |
| **The keys of this user on this machine** | Taken. |

**What is left.** A second key on another machine, or of another user, that lacks the results. A key that has run no payout since 727021fe is not noted. A run that has ended may leave rows on their way, which another key cannot see until they are saved.

**Tests.** `TestASecondKeyOfOneUserDoesNotPayAFileAgainWithoutItsResults` and `TestPayoutsAgainstAModelOfWhatWasPaid`, in internal/ui/wallet. `TestASecondKeyThatSharesNothingDoesNotPayAFileAgain` is marked.

**Cost.** Each other key's record is read twice in a run that pays. Two keys that owe one recipient the same sum under one reference need the flag.
