# Bug 127: twins shared a badge, and so a lobby

**How it showed.** A [badge](../badges.md) belonged to a seat. Whoever read one twin's knocks at a replica could flood the seat's lobby there, in which the other twin had to wait too.
On real processes, the twin's first call failed from 1 to 6 times in 10, over four runs, while another seat's never did. A stronger flood would turn away more. Connections that are already made are not touched, and no theft was run.

**The test.** `TestTheBadgeOfOneValidatorCannotKeepItsTwinOut`. It stops the lobby being served, since a real flood on two cores does not show the bug every time.

**The cause.** The kernel must know a badge before the call comes, and a replica learned of a process only from its first knock. Any badge for newcomers could be drawn from the held twin, by a false notice.

**The fix.** A seat has two lobbies, and no badge for newcomers. A process asks for a lobby in its hail, with a MAC of the salt and its own number. The notice brings a **grant**, a MAC that names the process and the lobby,
and a process shows no badge without one. A third process takes the lobby that has been unused for longer. See [badge.go](../../internal/access/seatwire/admissiontoken.go), and `TestNoNoticeDrawsATwinsBadgeFromAValidator`.

**What it cost.** A process's first call at a replica takes one more round trip. Under the flood of the tests, on three cores, the slowest took 0.57 s in 60 calls, against 0.32 s in 30 before. A replica has one more listener for each seat, and a hail or a refused knock that names a seat costs it one more MAC. A notice has 8 more bytes, and the knock's version is 6.
The kernel's program has 7 instructions for each seat, where it had 5, so it has room for 584 seats and not 818.

**What is left.** A twin that restarts may be given the lobby of the held one, whose badge the attacker then knows until the salt changes. That is at most 10 s for each restart.

**The attack on the fix** was by reading, and found no way to hold a twin out for long. A request or a grant is good for one process, one replica and one salt, so the tenants can be turned over only while a third process has a fresh request.
That takes a restart, of either twin, and ends with the salt. The two badges share their first half, so whoever reads one must guess 32 bits of the other. A gigabit of guesses hits in under one salt of 200.

**The first case was rerun** on real processes, under a flood that showed one twin's badge, renewed each second, on crowded cores. The other twin's call got in within 0.9 s in 30 tries of 30, and another seat's in 29 of 30.
A twin that restarted before every call got in 13 times of 20, which fits what is left, above. After the fix of [bug 49](bug-49-a-flood-and-no-badge.md) the three figures were 30, 30 and 17.
Replayed knocks and hails from four processes did not keep a twin out, in [the second attack on bug 1](bug-01-knocks-kept-for-later.md).
