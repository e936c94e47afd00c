# Bug 2621: a guess withheld a right guest's data

**Found by** the tester of the fix of [bug 2101](bug-2101-data-forged-a-sender.md), with `right-guest-no-data.sh`. On a trial, `init` silently gave a right guest `no_data`, which locked $500. For real money it refused the swap example of 3fddd8af. No release had either.

**Cause.** A trial gave data only to a guest that was seen to store some, with seed 0. And only this release's header has a mark, which `--gc-sections` drops.

**Fix.** That guess is gone. Data is withheld only on a statement, or for a forgery that is seen, as the replicas would anyway.
With no statement, a guest is installed with data if it is seen to tell data from calls, and either holds a text that every `kestrel.h` stores or is for a trial. Any other is refused until a flag says which.

| option | verdict |
|---|---|
| On a trial, give every guest data | One that ignores kinds could be robbed by default. |
| On a trial, refuse every guest with no statement | It stops scripts that install a right one, for play money. |
| The header's text alone | Any guest may hold that. |

**Cost.** On a trial, a guest that checks the kind for some seeds and not for others gets data, as under 3fddd8af. So does such a guest for real money, if it has copied the header's text.
A hand-written guest still needs a flag for real money, and on a trial if it is not seen to look at kinds.

**Test.** `TestARightGuestOfAnEarlierReleaseGetsItsData`. The script exits 0.
