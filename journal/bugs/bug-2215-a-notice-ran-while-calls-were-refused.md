# Bug 2215: a notice ran while an application's users could not leave

**Found by** the tester of edition 3, with `cases.py short`. Disks that were short, but not full, refused every sale to the swap. The notice of another guest ran out, and a user lost $5,000 with the scratch.

**Cause.** The fix of [bug 1841](bug-1841-a-notice-runs-on-full-disks.md) asked only whether withdrawals were refused. It takes a call to get money out of an application.

**Fix.** Under a custom guest the leader also pauses the notice while calls are refused.

**Cost.** On such a chain no amendment takes effect until the disks have room.

**Test.** `TestANoticeStandsWhileAnApplicationsUsersCannotCallIt`. The script exits 0.
