# The long suite by the real clock, and one slow move

We played 90 jobs of `.ci/long` once each, on eight cores: 71 lines of `attacks.txt`, 16 drills, and the long tests of `scenarios`, `cmd/kestrel` and the other packages. All but one passed.

**The failure.** At `3438ab87`, seed 4 of `TestRandomScenarios` broke `slow_move`. The honest side's first split took 4 ticks, and 2 are allowed. Blocks took 100 ms, and up to eight tests shared the cores.
The checker measured 117 ms of starvation meanwhile, and 200 would have excused it. No money was wrong, and the best lie reached 2 ticks of 160.

| what we tried | result |
|---|---|
| the same scenario once, on four shared cores | passed |
| eight copies of it at once, on eight cores | all passed |
| the same with `1bacc1fe` | no verdict, since we stopped them after 130 s |
| a smaller game, with the validator paused for 60 or 120 ms about twice a second | no slow move in three runs |
| paused for 200 or 300 ms | moves took 3 to 5 ticks |

So a stall of about 200 ms would do it. The drill counts only the longest wait of any one thread, and an answer passes through several in turn, so it can count too little.
That is a guess, because the record went with the test's directory. [A fault in the drill's censor](bugs/bug-2561-a-late-director-censored-on.md) was later found to give just this failure. The test and its limits are unchanged. `.ci/long` now keeps the record of a failed scenario test in `out/_artifacts`.
