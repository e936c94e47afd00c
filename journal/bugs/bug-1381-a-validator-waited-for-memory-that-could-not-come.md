# Bug 1381: a validator waited for memory that could not come

**Seen.** A validator whose heap was above [its ceiling](bug-1052-a-thiefs-guest-fills-the-memory.md) executed nothing, on a true chain, with a quarter of its memory unused. A lie won the first epoch.

**Cause.** An execution waited for earlier epochs to be paid and let go, even if there were none. On an hourly chain that is so for every epoch that is in dispute. The built-in guest stays under the ceiling of 4 GiB, so it takes a smaller machine or a hungrier guest.

**Fix.** The oldest unpaid epoch never waits, and nor does the replay of a paid one. A thief who calls an epoch paid thereby lets go of the one before, so he gains one state at most.

**What is left.** Later epochs still wait, with the alarm, and their games can lose ticks. The validator cannot tell those from a thief's.

**Test.** `TestAValidatorThatIsShortOfMemoryStillWinsTheOldestGame` failed before.
