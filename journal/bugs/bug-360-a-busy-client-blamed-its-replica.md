# Bug 360: a busy TypeScript client took its replica for silent

**How it showed.** A developer who was looking for why the package's tests fail on crowded cores logged every call. With 200 sends at once on a third of a core, probe after probe of a sound replica ran out of time.
Each time the client ended all its calls and made them again, on new connections, and so became busier still. Nothing was paid twice.

**The cause.** A probe had one timer, which also ran while the client's own thread was too busy to read the answer.

**The fix** (`sdk/src/failover.ts`). The patience is spent in eight steps, each of which takes a turn of the event loop. A late step counts only once.

**The test** is "does not take a replica for silent while its own thread is busy", in `sdk/test/failover.test.js`. It failed before the fix. On real processes, the same crowd then lost no probe.

**What it cost.** A busy client leaves a silent replica later. So does a page in a hidden tab, whose timers the browser slows, but a call's own limit of 15 s still holds there.
