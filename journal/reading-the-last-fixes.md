# Reading the last fixes

The attacks on edition 5 ended in fixes that only their authors had read. This is a second reading of bugs 3340, 3360, 3380, 3400 to 3402, 3420, 3421 and 3460 to 3462. It ran no drill.

## Found and fixed

| bug | what happened | fix |
|---|---|---|
| 3520 | A Go application went on after using a nil pointer. With a large index, a write through a nil array changed a global variable, and the call was accepted. Go checks a pointer by a load into `x0`, which the converter turned into nothing. | That load becomes a branch to a trap. The template's usual purchase takes 9,004 fuel. |
| 3521 | Since 3402, spare calls went to the old address of a replica that had moved, until the next ordinary call. That can hang for longer than the replica waits after its start. | A spare call with no answer looks the name up for the next one. |
| 3522 | While a repair that brings votes was pending, each top-up made the ledger work out its constants again, only to refuse the move. That took 124 µs on the reference chain, and since 3380 2.2 ms on a tight one. So some 450 top-ups a second would fill a core of the leader. The flood was not played. | The last answer is kept: 15 µs on both, by one benchmark each on a crowded machine. Keeping it in the ledger would need a reset wherever terms change, and a pure function needs none. |
| 3523 | A sound Go program was refused, since the build printed no listing for its package. With one character changed it built three times of three, so Go's cache was at fault, but why is not known. Without a listing the converter would also guess at addresses again, which was bug 3461. | The listed packages are compiled anew in each build. Two builds still give the same image. |

The tests of 3520 and 3521 failed before. That of 3522 only holds the new cache to its job. 3523 has no test of its own: `TestGoComputesUnderTheKernelWhatItDoesNatively` failed each time on that cache, and passed on it after the fix.

## Open

A repair that must lengthen the window gets the shortest grace, and cannot name another. With the reference window and a censorship budget of 167, the window becomes 321 and the grace 4.
By [the formula](../docs/votes.md#what-is-promised) a seat then keeps its veto while it is 7 ticks behind, where the default chain allows 41. A seat within its budgets is still safe.
A longer window for a grace of 30 would be kinder, but is a change of the rule, of the checker's model and of the page. The page states the limit.

## What held

- **3360.** A vote in either checked slot passes all of rule 8. The leader tries the furthest vote first, so one from the third slot cannot push out a better one. A vote on confirmed epochs alone shares the third slot, so a held vote may put off a refill.
- **3340.** The stricter reach applies only to a seat with no token, which one within its budgets never is. A lie makes a joining seat late only until it is contested.
- **3400.** A twin that fails a round which counts is always blamed, whether it stays connected or not.
- **3380.** The window is sought only for terms of edition 5, so no older block replays otherwise. No amendment can change the length of the notice.
- **3420.** Under the kernel, images with memory are noticed by the blocks' time, which a leader's clock alone cannot move ahead. The page now says so.
- **Go.** Of 21 programs run beside their native builds, four showed 3520. Fifteen agreed, with closures, generic type assertions, switches, unaligned copies and panics. One overflowed the kernel's stack, and `defer` was refused.

**The fix of 3522 was taken back, and that bug is open.** It kept the answer in a global variable, and the test that holds the rules to pure imports rightly refused that. The ledger should work out once, at an announcement and when it reads a snapshot, whether the terms are a repair.
