# Bug 126: a validator lost paths to ports that were out of order, and said that it was ready

**How it showed.** Since [bug 1](bug-01-knocks-kept-for-later.md), a validator refuses a replica that answers at another's address. With two of five ports swapped it played on through the rest, and no metric or status showed it.
Its log warned once, and not at all if that replica had been down at the call before. Whoever held the other three paths would then have held them all.

**The cause.** The status gave the last call's error only while no replica was heard.

**The fix.** The seat remembers each port at which the wrong replica answered, until the right one does. The validator reports those as the defence `paths`, which logs them, sets `kestrel_defence_off` and fires `DefenceOff`.

**The test.** `TestAValidatorWithTwoPortsOutOfOrderSaysThatADefenceIsOff`, on real processes. It failed before.

**What it cost.** Someone on a path can fire the alert, by answering with another replica's notice. That is why the validator does not stop, and does not put the list in order by itself.

**The attack on the fix** was only read, and its test was rerun. A port that leads to the wrong replica is reported whether a hail or a knock finds that out.
