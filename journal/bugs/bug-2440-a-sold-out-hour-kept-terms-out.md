# Bug 2440: a sold-out hour kept every amendment out

**Found by** the tester of the fixes to amendments, with `busy-hour-blocks-amendment.py` and `repair.py topup`. Calls for 15 cents an epoch kept a next version out for six closes after its notice. In a shortfall, the close after the top-up enacted nothing, and a thief took $600 of it. No release had this.

**Cause.** The fix of [bug 2300](bug-2300-a-notice-ran-while-no-call-had-room.md) paused a notice in each block without room for calls, even after it had run out. A pause leaves one block, and an epoch is fullest in the block in which it closes. That block of notice also let messages reach the broken guest again.

**Fix.** A notice that has run out gets no pause for room, since users have had all of it. The pauses for full disks had the same mistake, and go the same way.
Room is now judged before a block, as the rules judge it for withdrawals. So the first block of an hour counts, whatever is in it.

**Cost.** None. A notice that is still running stands still for the sold-out part of each hour, as before.

**Test.** `TestASoldOutEpochEnactsTermsWhoseNoticeHasRunOut`. Both scripts exit 0.
