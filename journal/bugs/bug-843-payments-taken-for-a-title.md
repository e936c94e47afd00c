# Bug 843: payments above a header were taken for a title

**Seen.** Two exports were joined, the first with semicolons and the second with commas. Only the second's rows were read, with no complaint, so a payout would exit 0 and leave the first unpaid. A row above the header with a stray quotation mark was dropped too.

**Cause.** A title was whatever had no cell that begins like an address, and the cells were cut at the separator that was being tried.

**Fix.** An address anywhere in the text above the header stops the file, and the row is named. A title that names the payer's address must now be deleted.

**Test.** `TestNoPaymentIsPassedOverAsATitle` failed before, for all four files.
