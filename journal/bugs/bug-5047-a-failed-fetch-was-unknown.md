# 5047: `apps.call` paid, and then threw with no id while a watcher restarted

**Found by** a model's test, which recorded clients' requests under faults.

**How it showed.** `[unknown] fetch failed`, at once, with the call saved and its money taken.

**Cause.** As in bug 5048: the wait went on only at `unavailable`, and Connect calls a failed fetch `unknown`.

**Fix.** `dial` gives `unavailable` to every call that the node did not answer. A wait that ends without an outcome throws a `NoVerdict` that has the call's `id`.

**Test.** `sdk/test/unanswered.test.js`.

**Cost.** A program that ends such a wait with its signal finds the signal's error as the `cause`.
