# Bug 60: whoever held one twin's paths could use it against the other

Two validators may share a key, and either is meant to protect against the other's faults. This was found while looking for more ways to gather knocks. It was shown in tests without sockets, and not on real processes.

**How it showed.** The twin whose paths are held keeps calling and backing, and so gives the attacker three things.

| he has | and could | now |
|---|---|---|
| a new backing whenever he likes | take every turn, and swallow its answers: 10 rounds of 10 | A validator whose turn has failed comes after its twin, until one of the twin's fails. That costs one round. |
| a fresh knock each second | use up the seat's calls, so that the sound twin was always too soon | If one has been refused as too soon, the other must wait three times as long for its next call. |
| new lines | push out the sound twin's | Each keeps half of a way's lines. |

**The cause.** A replica could not tell the two apart. A knock now carries a number that its process drew at its start, under the knock's MAC.

**The tests.** `TestAValidatorWhoseTurnFailedDoesNotTakeTheNextFromItsTwin`, `TestTheKnocksOfOneValidatorCannotKeepItsTwinOut` and `TestCallsPushOutNoLineOfAnotherWayOrOfATwin`.

**What it cost.** A twin may wait 3 s to call again, and not 1 s. A seat gets no more calls, turns or lines by naming more processes.

**What is left.** Twins still share each ticket. The attacker gets four knocks for each of the held twin's calls, and spoils a call of the other's if he spends one during each of its four tries.
He cannot see those tries, so he must guess their times, at every replica and for every call. Only one failed validator is remembered, so with three on one key he could alternate two.

**The attack on the fix.** It broke. A lie was confirmed on real processes, since the longer wait ended before the sound twin came back to that follower.
[Bug 125](bug-125-a-twin-was-always-too-soon.md) replaces that wait, and gives each twin a ticket. [Bug 127](bug-127-twins-share-a-badge.md) gives each a badge. The rule for turns held, by reading.

With those fixes it held on real processes, in [the second attack on bug 1](bug-01-knocks-kept-for-later.md). That attacker did not swallow answers, so the rule for turns has still only been read.
