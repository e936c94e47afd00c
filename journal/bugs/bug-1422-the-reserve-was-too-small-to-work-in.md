# Bug 1422: the reserve for games was too small to work in

**Seen.** Three replicas had a real disk of 1 GB each, and users sent 4,000 withdrawals a second beside a liar. They were refused at about 25 MB. Within a minute the disks were full all the same, and a replica had stopped in the middle of a game.

**Cause.** A small disk kept [a fortieth of itself](../disks-that-fill.md). But the log takes its room 35 MB at a time, and the index writes up to 128 MiB of keys some time after their moves. The earlier tests only changed how much room a disk reported, or had no load.

Large disks had a like flaw, which we found by reading and have not played. A compaction may write a whole run of the index again, and a run grows to a sixteenth of the index. That passes the 3 GB of working room once the index has 50 GB.

**Fix.** Games keep at least 256 MB, or a quarter of a still smaller disk. Both reserves also grow by the index's largest run.

**Test.** `tools/repro/disks-fill-in-a-dispute.sh` failed before, with 250 MB left at its start. It now starts with 480, since users would otherwise be refused at once, and about 240 were left at its end.
Its first run after the fix reported a liar's win in an epoch for which the validator had seen no false claim. It had not told a call that failed from an answer, and the refused load starves other calls from its host. It now ends the load first, and checks every epoch.

`tools/repro/disks-nearly-full.sh` leaves 300 MB of its 2 GB, and not 100, so that it still lies between the two reserves. Its checks are unchanged.
