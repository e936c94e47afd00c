# Bug 1107: terms could fill a validator's memory

Validators and providers fetch the terms of each announcement, and kept them for good. A council can announce other terms in every block, at no cost and with no notice.
With all 32 pieces and 32 keys named, that is about 6 KB a block, or 250 MB a day. The cache now keeps the 256 texts and pieces that it used last, and fetches any other again.

Also, terms with no image could name code that runs to the end of memory. No ledger takes those, but a head that is signed with a replica's old key can name any.
The validator would have decoded all of that for each pending epoch. It now refuses code that reaches further than an image's or the genesis's.

`TestTheCacheDoesNotGrowWithEveryAnnouncement` and `TestTermsWhoseCodeCoversTheBalancesAreRefused` failed before.
