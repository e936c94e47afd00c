# Bug 5043: a second execution erased the lists that let a feed skip epochs

**Who found it.** A model's test of the kernel, in a browser. It is bug 3120 again, whose test ran no check of histories.

**How it showed.** After any deployment and 64 epochs, the explorer said of a funded account "Nothing has touched it. These are the last 0".

**The causes.** There were three.

1. The check of histories executed each settled epoch again, without the lists of its spans, and stored that over the first copy. Every restart did the same to the epochs since the last record.
2. The auditor, the mender and the check handed their lists on through one slot, so each lost them to the others.
3. Both pages said "nothing" of a page that had `more`. The wallet also hid its button for older pages.

**The fix.** The check stores nothing. No execution replaces a stored epoch that is sound and has all its entries, and more. We first thought of keeping whichever copy has more lists, but a damaged copy, or one from a lost history, would then never have been mended.
Lists are handed on by their end state. The pages say "all" or "nothing" only of a whole list.

**What is left.** A span within which a watcher was restarted has no list, so the shorter spans are read. A page can still be empty and have `more`, and now says so. Lists that `727021fe` erased do not come back.

**Tests.** `TestOnePageOfAFeedSpansAllTheEpochsThatLeftItsAccountAlone` now executes every epoch a second time with no lists. `sdk/test/wallet.test.js` has the button.

**What it cost.** Every 16th epoch is looked for on the disk before it is written. The check writes nothing, where it wrote every epoch.
