# Bug 2009: a second amendment silently dropped the first

**Found by** the tester of the operator's tools, with `second-amendment.sh`. A change of fee dropped the pending replacement of a one-key council, and no command said so.

**Cause.** The rule is intended, but the commands never looked at what was pending.

**Fix.** `propose` refuses without `--replace`. The file holds the terms that it drops, and `show` and `sign` list them. `announce` refuses a file that does not show what is really pending, such as one from an earlier release.
No race is left, since other terms can become pending only by using up the proposal's serial.

We did not put those terms into the signed message, whose form is frozen. So a member with no network is told that a file's silence is its author's word.

**Cost.** An earlier release cannot read a file that replaces or cancels something.

**Test.** `TestAPendingAmendmentIsDroppedOnlyOnPurpose`. The script now exits 0.
