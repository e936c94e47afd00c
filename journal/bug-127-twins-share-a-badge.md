# Bug 127: twins share a badge, and so a lobby

**This bug is open.**

**How it shows.** A [badge](badges.md) belongs to a seat. Whoever reads one twin's knocks at a replica can flood the seat's lobby there, in which the other twin must wait too.
On real processes, the twin's first call failed from 1 to 6 times in 10, over four runs, while another seat's never did. A stronger flood would turn away more. Connections that are already made are not touched, and no theft was run.

**The test.** `TestTheBadgeOfOneValidatorCannotKeepItsTwinOut`, which is marked as expected to fail. It stops the lobby being served, since a real flood on two cores does not show the bug every time.

**Why it is not fixed.** The kernel must know a badge before the call comes, and a replica learns of a process only from its first knock. So newcomers need a common badge, and a false notice can make any process show that one.
A fix probably needs a number for each twin in its settings, with a lobby for each. That was not tried.
