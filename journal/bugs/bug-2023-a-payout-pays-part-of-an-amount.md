# Bug 2023: a payout pays the first part of an amount

**Found by** the tester of the clients, with `payout-split-amount.sh`, and the tester of faults that other systems have had, with `payout-cut-file.sh`.

**How it showed.** Under `reference,to,amount,tag`, a typed `1,234.50` paid $1.00 with the tag `234.50`. A file that was cut after `12` of `1250.00,customer-17` paid $12.00.

**Cause.** A row may leave out its last cells. So a cell too many could hide in a short row, and a row that was cut looked like a short one.

**Fix.**

- An amount is refused if it and the next cell, joined by their comma, are an amount too, and neither is quoted.
- A row with no line ending is refused if it has fewer cells than the header.
- It is also refused if its last cell lacks a form that every row above has: the same cents and currency sign for an amount, or the same length for a tag or a reference.

The tester of this fix then got $1 out of `1,250/-`, since only a join that could be paid was doubted; $250 out of a split in the column before the amount; and the tag `John` out of `Smith, John`. It also cut files whose rows end in empty cells or in ` $`. All of those are now refused.

**What we did not do.** The finders advised the header's width in every row. Excel leaves out empty last cells in some rows, and people leave out an empty tag, so that refuses ordinary files. Nor is it enough, since `1,234.50` with no tag has exactly the header's width.
Requiring a last line ending would catch every cut. But Google Sheets saves none, and many editors do not.

**Where no reader can tell.** A file that is cut inside its last cell can be, byte for byte, a whole file from such a program: `12` of `1250`, in a sheet of whole dollars or of one row. The same goes for a tag or a reference of no fixed length.
The command names that row and its sum before it signs or asks. A cut at a line's end only leaves rows out, and the next run pays them.
Likewise, an unquoted comma in a text column before the amount, in a row that also leaves out its last cell, moves another cell under `amount`. That is refused unless the text after the comma is itself an amount, with no space before it, and the cells around it give no sign.
The tester pointed out that the command need not tell: it could leave every unended row unsent until a flag confirms it. That would stop every script that is fed by Google Sheets, so we did not. It remains the only way to close this.

**Cost.** With commas as separators, whole dollars before any short number, such as a tag or a count of hours (`25,50`), have two readings, and are refused until the amount has cents.
`TestATagColumnIsNeverPassedOver` had the row `1,007`, and now has `1.00,007`. `TestAPayoutSendsItsRowsTags` changed likewise.

**Tests.** `TestARowWithTwoReadingsIsNamed` and `TestARowWithOneReadingIsPaid`. `TestNoDamagedRowIsReadAsAnotherPayment` unquotes, widens and comments out rows, and cuts the last at every byte.
