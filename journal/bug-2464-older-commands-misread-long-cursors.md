# Bug 2464: after a restore, older commands misread cursors

Open. **Found by** a reading of `3fddd8af`, while fixing bug 2460. The first fix of bug 2020 made it.

**How it shows.** Under a custom guest, that release's `kestrel feed` gives each of an account's messages in one block the amounts of the first. Its watchers can repeat or drop adjustments, and its TypeScript client throws.

**Cause.** After a restore that the replicas were told of, `cursor` has four numbers. That release reads the index of any such cursor as 0.

**What was weighed.** None of these was built.

| option | against it |
|---|---|
| Give bare cursors after a restore | Lost ones look the same, so feeds would skip deposits under any guest. |
| Lengthen them in another way | That release reads only digits on each side of one dash. |
| Give bare ones once the lost heights have passed | It only shortens the bug. An event's cursor would also depend on the file of runs, which backups lack. |

**Test.** `TestAnEarlierReleaseTellsApartTheEventsOfABlockAfterARestore` is marked.
