# Bug 5071: both of a seat's validators dropped its playing key

**Who found it.** A model's test of the runbook, on a rehearsal with the default constants.

**How it showed.** The key had been replaced once with no restart, and a third lay ready. After an outage, a replica with an empty disk started first. Both validators were then shut out, nothing was paid, and `/readyz` advised naming the replaced key again.

**The cause.** A validator held three keys: the one that it started with, the next, and the last that a replica had admitted. An empty replica knows only the genesis, so it admitted the first key, which took the place of the one in force. `validator.key` was not read while `next.key` existed.

| option | verdict |
|---|---|
| Let only a replica that serves change the admitted key | The handshake does not say whether it serves, and cannot grow. A restored replica serves too. |
| Always hold the key in `validator.key` | It mends the shown case, but not an operator who leaves out the last step, and writes a new `next.key` over the one in force. |
| **That, and let an admission only change the order of the keys** | Chosen. The last four that were admitted are kept. |

`/readyz` now names only the key in `validator.key`, and first says what to do if the owner has named another.

**The test.** `TestAnAdmissionOfAnOldKeyTakesNoOtherAway` has both orders of the operator's steps.

**What it cost.** A validator that is turned away tries up to seven keys in turn, where it tried three.
