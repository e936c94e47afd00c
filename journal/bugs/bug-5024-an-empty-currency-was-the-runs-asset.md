# Bug 5024: a row with an empty currency was paid in the run's asset

**Found by** a model's test on real processes.

**How it showed.** A file had a row of 500.00 with no currency, and one of 0.25 WETH. The run for dollars refused the second, and pointed to `--asset`. With that flag the first went out as 500 WETH.

**Cause.** Each row was checked alone, and an empty cell passed in every asset.

**Fix.** Either every row names its currency, in its amount or in the column, or none does. That holds for dollars too, since the bare rows beside `$6.00` may be euros.

**Test.** `TestEveryRowNamesItsCurrencyOrNoneDoes`, in internal/ui/sheet.

**Cost.** A file in dollars with the sign in only some rows is refused, as when a spreadsheet puts it in the first alone.
