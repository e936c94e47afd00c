# Bug 1640: the watch on the simulated clock starved the search

**What happened.** On a crowded machine neither long search finished one seed in twelve minutes. `perf` put 83% of the continuous search's time, and 31% of the other's, in dumps of goroutines.

**Why.** Each simulated test looked once a minute for a mutex that had stopped its clock. A look dumps every goroutine of the process, and begins again whenever its buffer proves too small.
So eight clusters each dumped all eight, several times over, in each minute of the real clock. The less of a core they got, the greater the share that went on this.

**The fix.** A test looks only if the process has started no goroutine for a minute. A stopped clock stays stopped, so it is reported once the other tests have ended.
The first eight seeds then passed within eleven minutes, in the same crowd.

**No test keeps this,** since it needs minutes of a real clock. A test that sleeps while it holds a mutex was run by hand, and still panics with that mutex named.
