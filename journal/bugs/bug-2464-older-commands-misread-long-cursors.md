# Bug 2464: after a restore, older commands misread cursors

Closed by [naming the history](../naming-a-history.md).

**Found by** a reading of `3fddd8af`, while fixing bug 2460. The first fix of bug 2020 made it.

**How it shows.** Under a custom guest, that release's `kestrel feed` gives each of an account's messages in one block the amounts of the first. Its watchers can repeat or drop adjustments, and its TypeScript client throws.
On real processes, transfers of $22, $11, $44 and $33 were each listed as $22 received, with exit 0.

**Cause.** After a restore that the replicas were told of, `cursor` has four numbers. That release reads the index of any such cursor as 0.

**Fix.** Under a custom guest, [zeros name the era](../cursors.md#zeros-mark-the-run), which also gives the cost. The older command, watcher and TypeScript client then listed the right amounts.
That command and watcher make bare cursors of their own, for an adjustment or a page that a watcher cuts short. Those are still refused, aloud, where lost blocks may have reached.

**What was weighed before.** The second row was a wrong guess, since zeros are digits.

| option | against it |
|---|---|
| Give bare cursors after a restore | Lost ones look the same, so feeds would skip deposits under any guest. |
| Lengthen them in another way | That release reads only digits on each side of one dash. |
| Give bare ones once the lost heights have passed | It only shortens the bug. An event's cursor would also depend on the file of runs, which backups lack. |

**Test.** `TestAnEarlierReleaseTellsApartTheEventsOfABlockAfterARestore` failed before, when it was marked.

**Open.** Its tester showed with `cases.py oldts` that a restored chain still gives long cursors until its first custom guest. The older TypeScript client then throws at one that it has stored.
No node can change that text. Zeros under every guest would prevent it, but would spread [bug 2682](bug-2682-zeros-said-less-than-a-stamp.md), which is silent, to every restored chain.
`TestAnEarlierReleaseReadsARestoredChainsCursorFromBeforeItsCustomGuest` is marked.
