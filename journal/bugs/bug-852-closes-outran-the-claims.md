# Bug 852: epochs could close faster than they were claimed

**Seen.** With `ticks_per_move` 2, nobody lying and a seat holding out, `Validate` passed constants whose bound was false.

| `pipeline_ticks` | budget | bound, in ticks | longest wait |
|---|---|---|---|
| 1 | 0 | 24 | 65 |
| 2 | 5 | 41 | 75 |

**Cause.** Each claim waits for its parent's block, so the honest seat makes one in `ticks_per_move` ticks. The bound allows for the claims that one budget makes it miss, and assumes that it then catches up.
If epochs close as fast as it claims, it never does. The simulator's honest seat always moves in one tick, so it could not show that. The reference constants, 30 and 2, were not affected.

**Fix.** `pipeline_ticks` must be at least twice `ticks_per_move`. The budgets are less than half of their span, so the seat then makes up in each span all that it missed.
That is enough, and perhaps more than is needed: a spacing of 3 kept its bound in the test. No stored chain has the constant.

**Test.** `TestASlowHonestSeatKeepsUpWithEverySpacingThatIsAllowed` failed before.
