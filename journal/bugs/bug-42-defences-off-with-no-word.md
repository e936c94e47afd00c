# Bug 42: defences could be off with no word

**How it showed.** With `net.ipv4.tcp_fastopen` at 0 a validator showed no badge, and did not know. A replica checked neither BBR, nor `wmem_max`, nor its limit on open files. No alert covered jams. Hails went only to a name's first address.

**The cause.** Each option was set in the hope that it would help, and its failure was dropped.

**The fix.** Each is checked at the start, and reported as [the runbook](../../docs/runbook/defences.md) says. A validator that cannot show its badge does not start, unless `without` says so.
The alerts `DefenceOff`, `ProbesLost` and `LinkJammed` are new. Hails go to up to eight of a name's addresses in turn.

**The tests.** `TestASeatWhoseKernelWillNotSendItsBadgeIsTold`, `TestAValidatorThatCannotShowItsBadgeStartsOnlyIfItsOperatorSaysSo`, `TestAHailGoesToEachOfANamesAddresses`, and `deploy/alerts_test.yml`.

**What it cost.** A validator whose machine was hardened since its last start now stays down until someone reads why. A lack of BBR only warns, since most kernels lack it until it is loaded, and a validator that runs
without it defends better than one that does not run.

**The attack on the fix.** It was only read. Replicas on several machines behind one uplink were blind with no word, and now report the defence `uplink`.

**A second attack, on real processes,** looked for ways to turn badges off that no check sees. A validator behind its shipped firewall had one path, to the leader, under a flood of calls. With nothing else done, the truth won.
A lie won if the path dropped UDP or SYNs with data ([bug 49](bug-49-a-flood-and-no-badge.md)), or if its hails were split ([bug 270](bug-270-forged-errors-split-the-hails.md)). Both are fixed.
Older kernels stop putting data in SYNs for an hour after a few calls have failed, which one held path could cause. That was not run, and should now cost no more than a path that drops such SYNs.
The fix of bug 49 rests on SYN cookies. Real replicas that had those turned off reported the defence `badges`.
