# Bug 2684: an older watcher was called a liar

**Found by** the tester of the fixes to cursors, with `mixed.py guest roll`.

**How it showed.** With one old and one new watcher under a custom guest, TypeScript's `followFeed` ended with "one of them lies".

**Cause.** It compared the texts of their cursors, and an older watcher gives an adjustment no `resume`. The command compares positions.

**Fix.** So does TypeScript. Watchers that give a `resume` must still agree on it. Unless all do, the adjustment has only its bare cursor, as with older watchers alone.

**Test.** The case for this bug in `sdk/test/changes.test.js` failed before.
