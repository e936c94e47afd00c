# Bug 2463: after a restore, a provider replaced its only good spare

**Found by** the tester of bug 2253's fix, with `watcher.py twice`.

**How it showed.** After a second restore, from a backup that was 51 blocks old, a provider needed `trust_up_to`.

**Cause.** It always wrote over the older spare, though the first restore had undone the newer.

**Fix.** It writes over the newer if the log of ends has only the older one's state.

**Cost.** It reads one or both spares before each renewal, which is about weekly.

**Test.** `TestASpareThatARestoreUndidIsTheNextToGo` failed before.
