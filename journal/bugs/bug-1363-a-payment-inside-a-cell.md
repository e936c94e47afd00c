# Bug 1363: a payment between two quotation marks was dropped

**Seen.** A file had a column of notes, with a ditto mark in two rows. As CSV, all between the marks is one cell. The payout paid two rows of three, and exited 0.

**Cause.** The fix of [bug 843](bug-843-payments-taken-for-a-title.md) looked for lost payments above the header, and not in the columns that are ignored.

**Fix.** A cell stops the file if one of its lines has both an address and the separator. A note may still name an address, or have several lines.

**Test.** `TestNoPaymentIsPassedOverInsideACell` failed before, for all three files.
