# Bug 1102: a shorter window took a state away from the old games

After a record the replicas keep the state before it for a window, since a validator with no disk may be downloading it. That went by the terms in force.
So a council could cut it from 300 ticks to 13 while games of the old terms were still open, whose budget of absence is 120.

It now goes by the longer of the two windows, as the waits after leaving and after a restore do. In `TestAShorterWindowDoesNotTakeAStateFromTheOldGames` the state was kept for 12 ticks, and is now kept for 25.
