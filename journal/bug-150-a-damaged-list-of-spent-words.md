# Bug 150: a damaged list of spent words is taken for an empty one (open)

**How it shows.** It was found by reading the fix of bug 147. If the list of a replica's spent founding words is cut short, or cannot be read, a copy of such a word counts again for the rest of its week.
To found the chain twice, that must happen at enough replicas, whose disks must also be empty and whose words must be copied back.

**The cause.** The list is read without looking at the error, since there is none before the first start. The next word that is spent then replaces it.

**The fix.** None was tried yet. Only a list that does not exist should count as empty.

**The test.** `TestASpentWordDoesNotCountThoughTheListOfThemIsCutShort`, marked as expected to fail.
