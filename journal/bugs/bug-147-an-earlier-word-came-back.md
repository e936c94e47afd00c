# Bug 147: a second word made copies of the first good again

**How it showed.** A replica spent a word, and was given another. A copy of the first then counted until its week was over, so five disks that were not mounted could have begun the chain again.
The same held for a first word that was replaced before it was spent.

**The cause.** [Bug 116's fix](bug-116-a-spent-word-came-back.md) remembered one word. Giving a word deleted that record, and spending one, or a copy of one, wrote over it.

**The fix.** `replica-N.spent` lists the last 1,000 words that were spent or replaced there. A new word that would equal one of them is dated a second later.

**The test.** `TestNoEarlierWordCountsAfterALaterOne`, of which both cases failed before. It asks only whether a word counts, and starts no chain.

**What it cost.** 41 bytes for each word. A file with one word is the same as before.

**What it cannot do.** A word that was never on the replica's machine, or was deleted there by hand, is on no list. Nor is one that was spent while its directory had no room. A list that cannot be opened counts as empty, and one that is damaged is used as far as it can be read.

**What was not taken.** Refusing every word that is older than the last spent one needs no list. But one word from a clock that ran ahead would then keep out all later ones.

**The attack on the fix** was only read. It found no way on sound disks, and two narrow gaps on others, since `spent` ignores its read's error. Either would have to strike all five replicas.

- One failed read, as a word is given or spent, makes the list seem empty. It is then written over with that one word, and copies of the earlier ones count again.
- A list that was cut short ends in part of a word. `retire` writes the next word behind that part, so it lies across two entries, and no copy of it is ever recognised.

Those are [bug 150](bug-150-a-damaged-list-of-spent-words.md), whose fix replaced the list.

**A second attack,** on real processes, found [bug 200](bug-200-a-copy-brought-back-the-stub.md).
