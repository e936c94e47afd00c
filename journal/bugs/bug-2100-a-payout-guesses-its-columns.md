# Bug 2100: a payout pays an invoice's number, or another currency's sum

The lists of columns' names have since gone: see [payout-lists-the-good-cases](../payout-lists-the-good-cases.md).

**Found by** the tester of the clients and connectors, as a lead, and by whoever mended [bug 2025](bug-2025-a-payout-drops-tags.md).

**How it showed.** With no header, `25.00,kes1...,1041` was read as $1,041 under the reference `25.00`. A row with `JPY` in a column `Currency` was read as that many dollars.

**Cause.** A file with no header was taken to be in the documented order, and columns that are not read were taken not to matter.

**Fix.** A file with no header is refused if any first cell is an amount, unless that is bare digits and the third column has cents. A row whose currency is not the dollar is refused, under any name that has that word in one of six languages.
The first fix asked it of every first cell, and knew only the name `currency`. Its tester got past both.

**Cost.** A file with no header, numbers for references and whole dollars needs a header.

**Test.** `TestARowWithTwoReadingsIsNamed`.
