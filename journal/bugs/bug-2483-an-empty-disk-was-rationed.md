# Bug 2483: an almost empty disk was rationed

**Found by** a review of the fix of [bug 2067](bug-2067-full-blocks-outgrow-the-advised-disk.md), which made it.

**How it showed.** On any disk with under 3,900 GB free, and so on every devnet, users got 256 free and 128 paid moves a block after one burst. The README and `kestrel params` state a steady 2,500 withdrawals a second.

**Cause.** The ration kept room for 30 days of the longest games, even on a disk that could never hold them.

**Fix.** [It begins](../rationing-the-disks.md#when-it-begins) with 902 GB left, or on a smaller disk once the archive has used half of its room. 30 days at the steady rate now fit on 4,000 GB with no ration.

**Cost.** A part of bug 2067 is open again: a disk that users have filled no longer holds a whole retention of the longest games too. The archive's files are measured once a minute.

**Test.** `TestADiskWithRoomIsNotRationed`. The old guard called empty disks of 100 and of 4,000 GB tight.
