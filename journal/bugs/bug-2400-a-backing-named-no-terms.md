# Bug 2400: an honest validator claimed a history of undone terms

**Found by** the tester who checked the record against each promise, with `stale-terms-burn-honest-bond.py`.

**How it showed.** A restore undid a switch to a new guest, while a validator was paused. Users ran their lost commands again, so the epoch had the same start and inbox, under the old guest.
The validator woke, and claimed the new guest's history. Its bond was burnt. When it was alone, the false claim was confirmed. No liar took part.

**Cause.** A backing named only two of an epoch's inputs, and the replica compared only those.

**Fix.** It also gives a digest of the rest: the guest, its installation and the form of the trace. That is taken from the encoding of a game's inputs, so a later input cannot be left out.

| option | verdict |
|---|---|
| The validator passes a claim unless the asking replica's head has the same terms | A call can come before its head, so honest claims would lose ticks. |
| Name the terms | The work list has no name for them, and a new fee changes no history. |
| **A digest of the inputs** | Chosen. It is sent once for each run of equal epochs, so it fits the 128 bytes that earlier releases skip. |

**Cost.** A backing grows by 18 bytes, or 36 around a switch. Both the validator and the replica must have this release.

**Test.** `TestABackingOfOtherTermsIsAskedForNoClaim` fails without the comparison. The script exits 0 in both of its cases.
