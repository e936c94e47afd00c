# Bug 150: a damaged list of spent words was taken for an empty one

**How it showed.** It was found by reading the fix of bug 147. If the list of a replica's spent founding words is cut short, or cannot be read, a copy of such a word counts again for the rest of its week.
To found the chain twice, that must happen at enough replicas, whose disks must also be empty and whose words must be copied back.

**The cause.** The list is read without looking at the error, since there is none before the first start. The next word that is spent then replaces it.

**The fix.** There is no list any more, since any list must fail one way or the other when it is damaged. A word names the hash of the `.spent` file that lay beside it when it was given, or the lack of one,
and counts only while that is unchanged. Spending a word renames it to that file, which needs no room, and giving another first fills the file with random bytes.
So damage can only void a word, and `kestrel found` then gives one that works, without bringing back any other.

**The tests.** `TestASpentWordDoesNotCountThoughTheListOfThemIsCutShort` and `TestNoDamageToTheStubBringsAWordBack` both failed before.

**What it cost.** Words have version 2, and are 64 bytes longer.

**What it cannot do.** If the file is deleted, a copy of the very first word counts again within its week, on the machine where it was given. That is exactly the state of a first start.

**The attack on the fix.** On real processes, a copy of the whole directory brought back the stub with the word, and the chain was founded again. That is [bug 200](bug-200-a-copy-brought-back-the-stub.md). Since its fix, deleting the stub alone brings no word back.
