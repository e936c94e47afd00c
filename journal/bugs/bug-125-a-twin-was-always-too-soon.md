# Bug 125: whoever held one twin could still keep the other from its sound path

**How it showed.** Two validators shared a key. Someone held all the paths of one, and four of the other's. The held one gave him knocks for a relay at the follower on the sound path.
He spent one just before each call of the other's there, which was therefore too soon. On real processes he spent 22, and the lie was confirmed. When he only blocked the paths, the truth won.

**The cause.** Twins still shared three things after [bug 60](bug-60-one-twin-used-against-the-other.md).

| they shared | so he could | now |
|---|---|---|
| the limit on calls | make every call too soon. A refusal held the other twin back for 3 s, but a seat that tries four followers in turn comes back after more than 4 s. | The twin of the last caller may call one redial early, and the next call makes up for it. |
| each ticket | change it between every notice and the knock that followed | A replica keeps a ticket for each of the last two processes, and one for newcomers. A hail names its process. |
| the two connections for parts | end each download with two calls | A call replaces the caller's own connection, if it has one. |

So a validator is admitted whenever two redials have passed since its own last call, whatever is done with its twin's knocks.

**The tests.** `TestWhoeverHoldsOneTwinCannotKeepTheOtherFromItsSoundPath`, on real processes. `TestATwinThatCallsSeldomIsNeverTooSoon`, `TestTheKnocksOfOneValidatorCannotSpoilItsTwinsTicket` and
`TestCallsForDownloadsDoNotPushOutATwins` show one row each. All four failed before. `TestNamingMoreProcessesEarnsOneCallInAllAndMakesNoKnockGoodAgain` bounds what a liar gains.

**What it cost.** A seat that names two processes can make two calls at once for each purpose, and no more than before on average. No format changed.

**What is left.** Twins [shared a badge](bug-127-twins-share-a-badge.md), which is now fixed. Only two validators on a key are kept apart, so whoever holds two of three can still keep the third out.

**The attack on the fix** was only read. No way was found through the pace, the tickets, or the places for lines, relays and downloads, even when either twin restarts.

It has since held on real processes, in [the second attack on bug 1](bug-01-knocks-kept-for-later.md), in which the held twin restarted three times. Its own reproduction still passes after the fix of bug 49.
