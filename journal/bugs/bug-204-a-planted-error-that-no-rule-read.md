# Bug 204: the outside check failed a sound run of few themes

**How it showed.** `tools/outside/run 1 backup` kept every promise, and exited with 1, since the judge missed the error that is planted for P6.

**The cause.** The error went into the middle one of all answers about games. P6 is judged for the games that have a theme, which are the only ones with liars. With one theme, three games in four had none.

**The fix.** It goes into a game that has a theme.

**The test.** The same record was judged again, and all thirteen errors were caught.

**What it cost.** Nothing.
