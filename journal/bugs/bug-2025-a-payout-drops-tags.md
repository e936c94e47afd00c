# Bug 2025: a payout drops a column of tags

**Found by** the tester of the clients and connectors, with `payout-drops-tags.sh`.

**How it showed.** Rows under `Destination tag`, `Tag (optional)` or `memo` were paid with no tag. The recipient could not place the money.

**Cause.** Only a column named `tag` was read, and every other was passed over.

**Fix.** A row with no tag is refused if it has text in a column that has another name for a tag, or a possible tag in a last column that has no name. The sender then says what it is, by naming the column `tag` or `note`.
Sending such a column would be a guess too, and a tag is public, while a memo may be private.

We considered refusing every column that is not read. That needs no list of names, but refuses most real sheets, which have a name or a date. So a column of tags under a name such as `customer` is still not seen.

**Cost.** A file with a private `memo` column must rename it.

**Test.** `TestARowWithTwoReadingsIsNamed`.
