# Bug 1060: a starting validator said that a trial was none

**How it showed.** [The outside check](../outside-checks.md) broke P79 in one answer of 17,643. A validator that had just started gave a height, and `trial: false`.

**The cause.** The height came from a replica's head, and `trial` from the manifest, which the validator fetches afterwards. On busy cores a poll fell between the two.

| option | verdict |
|---|---|
| Give no height until the manifest is there | It would hide a ledger that can be heard, just when the fetch is what fails. |
| Put the flag in the head | Chosen. It is one optional section, and both figures now come from one message. |

**The test** is `TestTheStatusSaysThatAChainIsATrialFromTheFirstHeadOn`. The outside check covers the way from the replica.
