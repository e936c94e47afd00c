# Bug 2058: in Node, an answer that stalled could not be ended

**Who found it.** The tester who tried what has gone wrong in other projects.

**How it showed.** An answer stopped after its first 1,448 bytes. The client neither failed over nor ended on its caller's abort.

**The cause.** With `redirect: 'error'`, Node's fetch loses its link to the signal once the headers have come and garbage is collected.

**The fix.** The client passes `redirect: 'manual'`, and refuses a redirection itself. Each call also races against its signal, for a caller's own fetch may ignore that.

**The cost.** One listener for each call. That was not measured.

**The tests.** The two tests in `sdk/test/ends.test.js` failed before. `stalled-answer-hangs.sh` now exits 0, and failed over after 15.2 s.
