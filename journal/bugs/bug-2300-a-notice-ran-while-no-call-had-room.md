# Bug 2300: a notice ran while no call had room

**Found by** the tester who kept the record, with `notice-runs-while-calls-have-no-room.py`. In a shortfall nothing is recorded, so ordinary calls used up the guard's room. A user's 25 calls to get $500 out of the application all expired, and a repair then cleared its scratch.

**Cause.** The notice asked only for room for a withdrawal. The leader paused it for calls only when the disks refused them.

**Fix.** While an application runs, the leader also pauses a notice in each block that leaves no room for a large call. Room for the smallest would not do, since the call that gets money out may be any size.
In a shortfall the application's next version does not wait. It keeps every user's holdings, and a thief could otherwise keep the broken guest.

**Cost.** A thief who uses up that room holds back a repair that clears scratch, or installs the built-in guest, until the shortfall is covered. The council can propose a next version in its place.
On an hourly chain whose steps are sold out, a notice stands still for the end of each hour.

This fix caused [bug 2440](bug-2440-a-sold-out-hour-kept-terms-out.md), and missed [bug 2443](bug-2443-the-pool-had-no-room-for-calls.md).

**Test.** `TestANoticeThatEndsAnApplicationStandsWhileCallsHaveNoRoom`.
