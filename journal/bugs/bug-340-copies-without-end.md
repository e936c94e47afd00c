# Bug 340: whoever held a path could draw copies of knocks without end

This is a hole in the fix of [bug 49](bug-49-a-flood-and-no-badge.md).

**How it showed.** A real validator, behind the shipped firewall, called four ports that answered each SYN and dropped each knock. A table of flows beyond it stood for its NAT.
That held 30,687 flows after a minute, nearly all of a kind that is never evicted, and was still growing. The validator had 3,200 files open. A NAT whose table is full passes no new call, on the fifth path either. We did not fill one.

**The cause.** Copies were bounded for each knock, and not over time. The firewall lets out only 100 resets a second, so the table kept each copy for five minutes.

**The fix.** Each address has an allowance of 2,000 copies, which grows back by 20 a second. One path cannot spend another's.

**The test.** `TestOnePathCannotDrawCopiesWithoutEnd`. Without the fix it counted 7,922 copies in two seconds. The real validator left 11,405 flows in a minute, and had about 400 files open once the allowances were spent.

**What it cost.** After five knocks in a row have lost all their copies, a seat with no badge has a fifth of the chances that it had. No format changed.

**What is left.** By arithmetic, each held path can still have a NAT keep 8,000 flows. A validator's NAT needs room for 32,000 besides its other work.
