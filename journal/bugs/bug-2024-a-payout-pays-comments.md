# Bug 2024: a payout pays rows that are commented out

**Found by** the tester of the clients and connectors, with `payout-commented-row.sh`.

**How it showed.** `# inv-1,...`, which had been paid, was paid again, and a cancelled `#inv-2` was paid.

**Cause.** The mark became part of the reference, or of a column that is not read.

**Fix.** A row whose first cell begins with a comment's mark, and is not quoted, is refused by its number. The marks are those of shells, C, SQL, INI files, batch files, TeX and HTML.
Passing over such rows would be the opposite guess: `#1041` is a common name for an order.

**A bug in the first fix.** The message advised quotation marks. The tester of this fix showed that a spreadsheet saves typed marks as part of the cell, so a row that had been paid was paid again as `"#1041"`. The message now advises another first column, and such a reference is refused.

**Cost.** A file with such names in its first column must put another column first, or be quoted by whatever writes it.

**Tests.** `TestARowWithTwoReadingsIsNamed` and `TestNoDamagedRowIsReadAsAnotherPayment`.
