# Bug 2024: a payout pays rows that are commented out

**Found by** the tester of the clients and connectors, with `payout-commented-row.sh`.

**How it showed.** `# inv-1,...`, which had been paid, was paid again, and a cancelled `#inv-2` was paid.

**Cause.** The mark became part of the reference, or of a column that is not read.

**Fix.** A row whose first cell begins with a comment's mark, and is not quoted, is refused by its number. The marks are those of shells, C, SQL, INI files, batch files, TeX and HTML.
Passing over such rows would be the opposite guess: `#1041` is a common name for an order.

**Cost.** A file with such names in its first column must quote them, or put another column first. The reference stays the same either way, so a row that was paid is still found.

**Tests.** `TestARowWithTwoReadingsIsNamed` and `TestNoDamagedRowIsReadAsAnotherPayment`.
