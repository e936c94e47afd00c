# Bug 157: a slow replica was taken to have pruned

**How it showed.** By reading the fix of [bug 312](bug-312-no-stream-began-among-distant-replicas.md), and then in a test of each client. One replica had pruned an answer. Another kept it, but took longer than a block to give it. The caller was told "pruned".

**The cause.** The search for a replica that keeps more gave each the same time in every pass.

**The fix.** In both clients the time doubles with each pass, up to eight times, and a silent replica is asked at least twice.

**The tests** are `TestAReplicaThatKeepsMoreIsHeardThoughItIsSlow`, and "hears a replica that keeps more though it is slower than a block" in `sdk/test/pruned.test.js`. It was not run on real processes.

**What it cost.** If replicas are silent, a true "pruned" comes later. With blocks of 2 s that is after 6 s for each, where it was 2 or 4. The search still begins no pass after 4 s, but for its second.

**What the fix broke.** A watcher gave up on a feed before that longer search had ended, so with two hung replicas it never said that a cursor was pruned. `TestAWatcherTellsOfAPrunedCursorThoughTwoReplicasHang` showed it.
A watcher now waits 10 s and six block times, where it waited 5 s and two.
