# Bug 537: a disk's peak fell between two samples

**How it showed.** CI found it. `upkeep` failed with a `disk_growth` of 1.232, where 1.2 is allowed.

**The cause** was in the drill. That figure is the peak of the whole run over the peak of its first half, and the disks were sampled once a second.
A compaction rewrites the whole of so small an index, which adds about 25 MiB to 90 for under half a second. A run failed if its samples met such a peak in the second half, and missed those of the first.

We measured two runs from outside, about twenty times a second, and then drew samples from each record at 400 phases.

| | first run | second run |
|---|---|---|
| the true peaks, in MiB: by half-way, and by the end | 114 and 120 | 114 and 120 |
| their ratio | 1.06 | 1.06 |
| what the drill reported | 1.16 | 1.00 |
| samples once a second | 1.00 to 1.24 | 1.00 to 1.19 |
| samples ten times a second | 1.04 to 1.08 | 1.02 to 1.08 |

So the old measure could fail a disk that had levelled off, and pass one that grew.

**The fix.** A scenario that limits `disk_growth` has its disks sampled ten times a second. The limit, the load, the faults and the seed are as they were.

**The test** is `upkeep` itself, which gave 1.03 with the new measure. With `retention = "forever"` it gave 1.80, and failed, as it must.

A reviewer added steady leaks to the records, and accepted the change. At a true ratio of 1.22 or more, the new measure fails 98 to 100% of draws, and the old 92 to 100%. Within a hundredth of the limit, either may be the stricter.

**What it cost.** That drill lists five directories ten times as often.
