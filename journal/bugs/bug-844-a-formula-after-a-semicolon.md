# Bug 844: a formula could follow a semicolon

**Seen.** A reference such as `a; =1`, `a;"=1` or `a;＝1` went into the results with no apostrophe. Where semicolons separate, that begins a cell. We tried no spreadsheet, so whether one runs it is not known.

**Cause.** The start of a cell and the place after a semicolon had two rules, and the second was narrower.

**Fix.** One expression serves both.

**Test.** `TestNoCellIsAFormulaWhereSemicolonsSeparate` failed before.
